# One verified worker got a whole step

A model tester found it at 16 × 30 workers on real processes.

**Symptom.** After all workers had restarted, one slow worker got all 256 microbatches of its stage. The flow took over 135 s, beside 25 idle peers.

**Cause.** A disconnection during a request is a failure, so only the idle workers stayed verified. One verified worker excluded all unverified ones from the selection and from the draw of shares.

**Fix.** If the verified workers are under half of the usual contributors, unverified workers without a strike get ordinary shares too. Their results are checked like any other.

**Cost.** In such a stage, a worker that has just failed can cost another deadline. A hostile third cannot bring that state about by its own failures.

**Test.** `test_unverified_workers_contribute_only_if_few_are_verified`.

## A stage whose uplinks are all overestimated

The same tester saw uploads of 8.2 bits after a verifier had measured its links while it was paused. The limit on an upload followed the stage's own mean uplink.
That mean now counts as at most 1.5 times the run's, which limits uploads to about twice the budget. The test is `uplinks_are_all_overestimated`.
