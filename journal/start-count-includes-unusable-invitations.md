# The first step waited for invitations that nobody could use

**Found by** a model tester, on separate processes. With 60 expired invitations and 4 used ones, a run waited for 15 workers a stage. With 10 that named stage 0 and 2 that named stage 1, stage 1 waited for 3.

**Cause.** `compute_start_count` divided all invitations that were not revoked by the stage count.

**Fix.** Unused invitations that have expired or precede a rotation do not count. `InvitationBatch` records the stage, and the stage with the fewest invitations sets the count.
The ledger does not record a rotation, so one counts from the next `stagewise invite`.

**Cost.** One more field in a ledger record. **Tests:** `tests/storage/test_start_count.py`.
