# A paused restore has no receipt (open)

Found by an independent model tester of the operator's tools.

**Symptom.** After a restore, `evict` and `rollback` succeeded while the run was paused. All nodes then returned with old disks, which undid both, and `status` called that state current.

**Cause.** The operator stores no position of a restore before its first commit, so that an abandoned restore cannot stop the original run.

**Fix.** None was tried. An eviction or a rollback could also mark the restore as used.

**Test.** `test_rollback_of_a_paused_restore_has_a_position` is expected to fail.
