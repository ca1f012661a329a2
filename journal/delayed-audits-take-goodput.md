# Delayed audits took goodput without a backoff

Found by an independent model tester of the scheduling code.

**Symptom.** In 14 stages of 5 workers on equal links, 7 attackers delayed their audits by 0.22 s. A step took 1.31 s in place of 0.76 s, and none of them got a backoff.
The 75 processes shared 3 cores, so the loss can be lower on idle machines.

**Cause.** A reply fills the delay bucket only by the time beyond `allowed_overheads`, which is four times the peers' overhead for each microbatch. A step waits for its slowest audit.
In the harness, 4 ms for each microbatch lengthened a step from 0.15 to 0.19 s. In eight steps, less than 0.06 s entered either attacker's bucket.
The tester's attackers also stayed auditors without admitted work, through one excused pause and a declined microbatch in each shadow share.
A [second cause](late-challenge-erased-earlier-delays.md) is fixed.

**Fix.** The draw of auditors considered only transfer times. It now adds a second bucket, which holds the time by which the worker
delayed its audits beyond its peers' overhead and round trip. Any reply counts while an audit is queued behind it. The bucket drains like
the first, survives a reconnection, and gives no failure. A smaller allowance in the first bucket would have given honest slow devices a backoff.

The remaining goodput over 40 or 50 steps, in one run each. The harness's delays are for each microbatch.

| Stages × workers | Attackers | Delay | Before | After |
|---|---|--:|--:|--:|
| 2 × 10 | One in each stage | 2 ms | 94% | 94% |
| | | 4 ms | 83% | 97% |
| | | 6 ms | 72% | 97% |
| | | 10 ms | 63% | 96% |
| 3 × 10 | Three in one stage | 6 ms | 74% | 91% |
| 2 × 5 | One | 8 ms | 75% | 94% |
| 4 × 3 | One | 6 ms | 82% | 89% |
| 2 × 10, real processes | One in each stage | 90 ms an audit | 82% | 100% |
| | | 140 ms an audit | 63% | 95% |

The tester's run of 14 stages was not repeated.

**Cost.** Honest workers with slow devices or long round trips get fewer audits, and so does one that paused, until its bucket has drained.
The others, colluders included, get more. The [limit on weights](steered-audit-draw.md) is unchanged, and so is the worst case of collusion.
In two clean harness runs on unequal links, the step time and every worker's count of audits were the same as before.

**Tests.** `test_hostile_tenth_that_delays_its_audits_takes_at_most_a_fifth_of_the_goodput`, and `until_they_drain` in `tests/verifier/test_goodput.py`.
