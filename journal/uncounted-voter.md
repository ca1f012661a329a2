# A newcomer voted without raising the quorum

**Found by** a model tester, on separate processes. A hostile newcomer was offline when an attempt opened, and reconnected before its audits.
With one hostile member of five, it committed a forgery and gave an honest worker two strikes.

**Cause.** `select_quorum` computed the size from the members and the live workers, but let every assigned worker vote.

**Fix.** Only the counted workers vote. **Cost:** a newcomer's first vote is in the first attempt that opens while it is live.

**Test:** `test_newcomer_that_connects_during_an_attempt_has_no_vote`.
