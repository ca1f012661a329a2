# A stall named the healthy backup

Found by a model tester of the core.

**Symptom.** While an owner's syncs hung, `status` said "the step is not stored with a copy on" its backup.

**Cause.** The report did not say which of the two copies was late.

**Fix.** It says whether the owner's disk has the step's blobs. Only then is the backup named. No cost.

**Test.** `whose_disk_is_slow` in `tests/coordinator/test_stall_after_outage.py`.
