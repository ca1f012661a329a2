# A strike for a review hid a wrong admitted share

Found by an independent model tester of the verification.

**Symptom.** A worker scaled every admitted upload by 4, falsified its audits in the same attempts, and passed its shadow shares.
It got two strikes in 340 steps, and was not evicted.

**Cause.** The strike for the review came first and covered the share's attempt, so the verdict on the upload was discarded.
Only a strike for an admitted share postponed the backoff until an admitted retest.

**Fix.** Any strike counts as one for an admitted share if the worker has an open one that no earlier strike covers.
On real processes, the tester's attacker then got its fifth strike in its 12th attempt.

**Cost.** An honest worker whose fault shows in a review can need an admitted retest too. The number of strikes for a fault is unchanged.

**Test.** `test_strike_for_a_review_that_covers_an_admitted_share_requires_an_admitted_retest`.
A similar attacker on the harness was evicted in time even without the fix, so that test was not kept.
