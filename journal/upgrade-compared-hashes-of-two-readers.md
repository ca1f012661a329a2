# An upgraded run compared the hashes of two different readers

Found by an independent model tester of the [emulated readers](upgrade-took-rewrites-for-reader-fixes.md), which caused it.

**Symptom.** Release 0.4.0 trained on text in which a quarter of the words were a literal `<unk>`, under a Unigram tokenizer.
The first revision, or `init --from-run`, raised `data.validation_fraction` from 0.02 to 0.3 on the unchanged file.

**Cause.** Only the emulated reader matched the ledger, so the trained data had that reader's prefix hashes and passages.
The new data had those of the corrected reader. They shared none, and the file counted as new text.

**Fix.** `find_recorded_versions` returns the matched sources under both readers. Both versions are checked, and stored in `trained-data.json`.
The emulated one has the tokens on which the run trained, and the current one recognizes the files.

**Cost.** Such sources are read once more. Text that 0.4.0 skipped counts as trained, even if the first revision removes its source.

**A correct refusal.** If a file follows a padded archive in its directory, the longer corpus extends the held-out end into trained text.
The upgrade steps said only to increase the revision. They also say how far to lower the fraction.

**Tests.** `test_source_that_a_release_misread_cannot_hold_out_more`, `test_unchanged_source_that_a_release_misread_is_identified`
and `test_padded_archive_before_another_file_needs_a_proportionally_lower_fraction`.
