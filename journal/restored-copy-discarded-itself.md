# A copy of a restored ledger counted as a discarded history

Found by a model tester, on real processes. The fix in [copied-ledger-outlived-a-restore.md](copied-ledger-outlived-a-restore.md) caused it.

**Symptom.** After a second restore, the restored `nodes/` was copied into the operator's directory. Commands found no ledger.

**Cause.** Until its first election, a restored ledger has the backup's epoch, and the ID of the history that it replaces. So it seemed to precede its own history.

**Fix.** Only a history that has had an election discards a copy.

**Test.** `test_copy_of_a_second_restore_is_read_before_its_first_election`.
