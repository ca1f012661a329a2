# A repeated `init` undid edits of the run file

Found by an independent model tester of the operator's tools, in two forms.

**Symptom.** The first `init` command, repeated, undid an edit of `storage.checkpoint_count` from before `start`, and checkpoints were deleted.
It also undid edits of `[data]` and `[cluster]` without a message, so revision 1 had the old corpus.

**Cause.** The history of arguments began only at `start`, and covered only the settings in the ledger.

**Fix.** It begins with the first command, and covers every key. `--coordinator` and `--verifier` count as `--set`.

**Cost.** To return an edited key to a value that an earlier `--set` had, edit the file again. The command says so.

**Test.** `tests/deployment/test_repeated_init.py`.

**Two faults of the fix**, found by an independent model tester: the default addresses counted as edits, and `--add-verifier` extended the command's
addresses instead of the kept ones.
A run of 0.4.0 has no history, so a bundle's file supplies the earlier values of these keys.
The fix also kept `--verifier` from withdrawing an addition. Counting `--add-verifier` as an argument cured that, but let the first run file undo it. An explicit, shorter `--verifier` applies.
It also removed a verifier that an edit had added, so it withdraws only the addresses of `--add-verifier` (`test_verifier_that_an_edit_added_survives_the_first_command`).
After an edit of an added verifier's address, the repeated `--add-verifier` appended the old address as another verifier. It skips an earlier addition that an edit has replaced
(`test_repeated_addition_keeps_the_edited_address_of_its_verifier`).
