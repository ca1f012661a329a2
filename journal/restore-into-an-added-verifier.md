# A backup that was restored into a later verifier was never found

Found by independent model testers of the tools and of the core.

**Symptom.** `restore` succeeded, and `status` said that no node had a ledger.

**Cause.** Neither the backup nor the other nodes' run files named that verifier.

**Fix.** `restore` adds it to the ledger's members, so it announces itself like any added verifier. A refusal was rejected, because the guide allows any verifier.

A new tester showed that such a verifier blocked later elections if it had missed the restore, although it was no member. An election now ignores
a non-member whose last epoch precedes the restore.

**Cost.** The first election also needs the added verifiers with lower indices.

**Tests.** `test_later_verifier_that_missed_a_restore_blocks_no_election` and `test_backup_is_restored_into_a_verifier_that_only_its_own_run_file_names`.
