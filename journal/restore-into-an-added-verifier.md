# A backup that was restored into a later verifier was never found

Found by independent model testers of the tools and of the core.

**Symptom.** `restore` succeeded, and `status` said that no node had a ledger.

**Cause.** Neither the backup nor the other nodes' run files named that verifier.

**Fix.** `restore` adds it to the ledger's members, so it announces itself like any added verifier. A refusal was rejected, because the guide allows any verifier.

**Cost.** The first election also needs the added verifiers with lower indices.

**Test.** `test_backup_is_restored_into_a_verifier_that_only_its_own_run_file_names`.
