# A rebuilt directory skipped the check of an upgraded run's first revision

An independent model tester of the [emulated readers](upgrade-took-rewrites-for-reader-fixes.md) suspected it from the code.

**Symptom.** In a directory with the run file and credentials of a 0.4.0 run, but no bundles, `init` accepted an edit of `run.toml`
that raised both `data.revision` and `data.validation_fraction`.

**Cause.** Without bundles, the edited file served as the previous settings, so the revision seemed unchanged. The ledger of 0.4.0 has no fraction.

**Fix.** Like `local`, `init` asks for the unedited file and `--set` if neither the ledger nor `trained-data.json` describes the ledger's revision.

**Cost.** The run file of a backup with a pending revision of 0.4.0 must be reverted too.

**Test.** `test_edited_revision_in_a_rebuilt_directory_of_a_released_run_is_checked`.

## Refusals that followed

An independent model tester of this fix found four wrong refusals on real processes.

- `init --set` of exactly the ledger's data was refused if the run file had another revision. The check now applies only to other revisions than the ledger's, whose own data the fingerprint covers.
  That costs nothing. The test is `test_rebuilt_directory_accepts_the_data_of_the_ledger_with_set`.
- A pending revision is taken for an edit by `init` if no old source was readable, and, as before this fix, by `local` after a restore.
- Since a changed source counts as entirely trained, restoring it does not bring its held-out part back.

No fix was tried for the last three, and `test_pending_first_revision_*` and `test_source_restored_after_the_first_revision_keeps_its_held_out_part` are expected to fail.
The checks stay, because the wrong held-out loss was worse.

## Open: no verifier is reachable

Without bundles and a ledger, an edited file equals that of a run that has applied the revision, for which `init` must work.
`test_edited_revision_without_bundles_or_verifiers_cannot_hold_out_more` is expected to fail. A check in the coordinator was not tried.
