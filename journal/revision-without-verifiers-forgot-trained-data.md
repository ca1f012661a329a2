# A revision without verifiers forgot the data of a 0.4.0 run

Found by an independent model tester of the fix for [held-out trained text](upgrade-held-out-trained-text.md).

**Symptom.** With stopped nodes, a plain `init` and then revision 1 replaced the corpus. Revision 2 returned to it with a larger `validation_fraction`, and `evaluate` reported trained text as held out.

**Cause.** The plain `init` wrote `data-version.json`, against which revision 1 was checked. That path did not write `trained-data.json`, and the ledger never learns the replaced passages.

**Fix.** `data-version.json` records whether the run had started without it. A revision that replaces such data adds it to `trained-data.json`.

**Cost.** One optional field in a file that no release has written.

**Open.** Without verifiers, `init` cannot check that the files of the plain `init` are those on which the run has trained.
`test_tokens_rewritten_before_a_plain_init_are_not_held_out` is expected to fail.

**Test.** `test_released_data_is_remembered_after_a_revision_without_verifiers`.
