# The first revision after an upgrade was refused although its token file was unchanged

Found by an independent model tester of the fix for [held-out trained text](upgrade-held-out-trained-text.md).

**Symptom.** "The data has changed since that run trained on it" met a run with a padded archive, a revision that dropped a deleted source, and the correction of a pending revision.

**Cause.** Every mismatch with the ledger's one hash was taken for a rewrite of the token files.

**Fix.** A pending revision's correction is checked against `trained-data.json`. A mismatch is no proof of a rewrite if the settings have another revision,
a source is unreadable, or a text source has a `.bz2` or `.xz` file.

**Cost, open.** In these three cases, a token file that was also rewritten in place goes unnoticed again. The one hash cannot show which source differs.
[A later fix](upgrade-took-rewrites-for-reader-fixes.md) removed the case of archives. That of a deleted source is expected to fail in `test_rewritten_tokens_beside_another_source_are_not_held_out`.

**Tests.** `test_released_run_with_a_padded_archive_keeps_its_token_file`, `test_released_run_can_drop_a_deleted_source` and `test_pending_revision_of_a_released_run_can_be_corrected`.
