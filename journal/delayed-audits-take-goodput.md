# Delayed audits take goodput without a backoff (open)

Found by an independent model tester of the scheduling code.

**Symptom.** In 14 stages of 5 workers on equal links, 7 attackers delayed their audits by 0.22 s. A step took 1.31 s in place of 0.76 s, and none of them got a backoff.
The 75 processes shared 3 cores, so the loss can be lower on idle machines.

**Cause.** A reply fills the delay bucket only by the time beyond `allowed_overheads`, which is four times the peers' overhead for each microbatch. A step waits for its slowest audit.
In the harness, 4 ms for each microbatch lengthened a step from 0.15 to 0.19 s. In eight steps, less than 0.06 s entered either attacker's bucket.
The tester's attackers also stayed auditors without admitted work, through one excused pause and a declined microbatch in each shadow share.
A [second cause](late-challenge-erased-earlier-delays.md) is fixed.

**Fix.** None was tried. A smaller allowance would give honest slow devices a backoff. Drawing auditors by their measured audit times might not.

**Test.** `test_hostile_tenth_that_delays_its_audits_takes_at_most_a_fifth_of_the_goodput` is expected to fail.
