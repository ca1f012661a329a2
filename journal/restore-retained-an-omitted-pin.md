# A restored run retained a pinned step that its backup omitted

Found independently by two model testers.

**Symptom.** After `backup --allow-outdated` had omitted a pinned step whose files were lost, the restored run listed it as `retained`. `audit` failed, and the removal of a verifier never ended.

**Cause.** `Restore` keeps the pinned checkpoints, and the unpinning came after it. An unpinned step 0, or a multiple of the checkpoint interval, stays in the retention.
The existing test pinned step 3 with an interval of 4.

**Fix.** The unpinning precedes `Restore`. A change to the fold was rejected: it would also repair ledgers that are already restored, but one that has since pinned that step again would no longer replay.

**Cost.** None. **Test.** `test_restored_run_does_not_retain_a_pinned_step_that_its_backup_omits`.
