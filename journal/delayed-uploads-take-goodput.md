# Delayed uploads and challenges take goodput on equal links (open)

Found by an independent model tester of the fix for [delayed audits](delayed-audits-take-goodput.md). The bug precedes that fix.

**Symptom.** All round trips took 85 ms, and one of each stage's ten workers delayed `Upload` and `ChallengeUpload` by 0.24 to 0.26 s.
On real processes that shared 2 cores, 67% and 70% of the goodput remained, and 62% in the harness.
In one run of 300 steps at 0.22 s, 77% remained, and most of the loss ended after about 130 steps.

**Cause.** By the code, the second delay bucket covers only audits. Other replies keep the allowance of four times the peers' overhead.

**Fix.** None was tried. A smaller allowance would give honest slow devices a backoff.

**Test.** `test_hostile_tenth_that_delays_its_uploads_takes_at_most_a_fifth_of_the_goodput` is expected to fail.
