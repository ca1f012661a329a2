# An upgraded run stored a held-out part that it never had

Found by an independent model tester of the [emulated readers](upgrade-took-rewrites-for-reader-fixes.md).

**Symptom.** Revision 1 of a 0.4.0 run replaced a source, and revision 2 added it again and held out trained text.
Either the source had been rewritten before revision 1, or revision 1 was an edit of `run.toml` that also set `reader_version = 2`.

**Cause.** Sources that did not match the ledger's hash were stored in `trained-data.json` with their current split, as if the run had used it.
The edit caused such a mismatch, because the settings that 0.4.0 stored have no `reader_version` to override it.

**Fix.** The data of such a ledger is always read with `reader_version = 1` and `split_length = 0`. Sources that have changed are stored
with `validation_fraction = 0`, so all their text counts as trained. `init --from-run` does the same: a second `init` could hold such text out.

A default corpus that did not match, as under another Python release, was not stored at all, so its fraction could rise.
It is stored with its split, which follows the hashes of its file names.

**Cost.** The one hash does not show which source changed. After the first revision, none of them can have a held-out part again,
even if it is restored or that revision is withdrawn.

**Tests.** `test_released_data_is_identified_despite_an_edit_of_a_later_setting`, `test_rewritten_source_is_not_held_out_by_a_second_revision`,
`test_rewritten_source_is_not_held_out_by_a_second_init_of_a_derived_run` and `test_default_corpus_of_another_python_release_cannot_hold_out_more`.
