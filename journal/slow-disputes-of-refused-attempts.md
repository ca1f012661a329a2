# On slow devices, attackers stalled the run without a strike

An independent model tester of verification found it. One worker in ten sent zeros, so that too few microbatches passed.

**Cause.** A refusal waited for its audits only for the task timeout plus the flow's duration. A dispute takes longer on slow
devices, so it gave no strike, and the next attempt had the same workers.

**Fix.** A refusal for too few microbatches waits for its audits as a round does, within each request's own deadline. The
timeout remains for refusals that a fault has caused.

**Test.** `test_refused_attempt_waits_for_the_disputes_that_explain_it` in `tests/testing/test_hostile_minority.py`.

**Cost.** Such a refusal takes as long as its dispute.
