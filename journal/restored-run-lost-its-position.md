# After a rollback, a restored run had no receipt

Found by an independent model tester of an unreleased fix.

**Symptom.** A run that had once been restored was paused and rolled back. Old disks then undid the rollback and an eviction, and `status` called that current.

**Cause.** The operator's directory stores no position for a restore that has not trained. That state was inferred from the step of the last resumption, which a rollback also sets.

**Fix.** The ledger's state records whether a commit has followed the last restore. It has no cost.

**Test.** `test_rollback_of_a_restored_run_that_has_trained_has_a_position`.

Changes before the first commit were [another bug](paused-restore-has-no-receipt.md).
