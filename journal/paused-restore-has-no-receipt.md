# A paused restore had no receipt

Found by an independent model tester of the operator's tools.

**Symptom.** After a restore, `evict` and `rollback` succeeded while the run was paused. All nodes then returned with old disks, which undid both, and `status` called that state current.
`revoke` and `configure` were lost in the same way.

**Cause.** The operator stored no position of a restore before its first commit, so that an abandoned restore cannot stop the original run.

**Fix.** A change by the operator counts like a commit. The bans that `restore` itself carries over do not, and neither do the settings of an earlier run file.
The first fix covered only the rollback.

**Cost.** After such a change, the original's disks lack a reported record. To return to them, restore a backup of them.

**Tests.** `test_lost_change_of_a_paused_restore_is_noticed`, `test_rollback_of_a_restored_run_that_has_not_trained_has_a_position` and `test_bans_that_a_restore_carries_over_give_no_position`.
