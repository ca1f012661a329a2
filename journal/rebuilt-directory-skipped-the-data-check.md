# A rebuilt directory skipped the check of an upgraded run's first revision

An independent model tester of the [emulated readers](upgrade-took-rewrites-for-reader-fixes.md) suspected it from the code.

**Symptom.** In a directory with the run file and credentials of a 0.4.0 run, but no bundles, `init` accepted an edit of `run.toml`
that raised both `data.revision` and `data.validation_fraction`.

**Cause.** Without bundles, the edited file served as the previous settings, so the revision seemed unchanged. The ledger of 0.4.0 has no fraction.

**Fix.** Like `local`, `init` asks for the unedited file and `--set` if neither the ledger nor `trained-data.json` describes the ledger's revision.

**Cost.** The run file of a backup with a pending revision of 0.4.0 must be reverted too.

**Test.** `test_edited_revision_in_a_rebuilt_directory_of_a_released_run_is_checked`.

## Open: no verifier is reachable

Without bundles and a ledger, an edited file equals that of a run that has applied the revision, for which `init` must work.
`test_edited_revision_without_bundles_or_verifiers_cannot_hold_out_more` is expected to fail. A check in the coordinator was not tried.
