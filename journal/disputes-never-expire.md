# A dispute never expired

**Found by** a model reviewer, by reading.

**Symptom.** After one refuted claim or cancelled audit, a worker needed a quorum for each claim until its stage was loaded again, and auditors sent no part of its uploads.
Its codec was still chosen as if they did, so a slow worker could be late.

**Cause.** The count of disputes fell only on a confirmation, and "auditors send parts" was decided in two places.

**Fix.** `OpenDisputes` expires a dispute after 10,000 attempts, like the strike that it might have given. `WorkerPool.is_suspect` decides both the auditors and the codec. There is no cost.

**Test.** `test_dispute_ends_with_its_confirmation_or_expires_like_a_strike`.
