# A copy in the operator's directory conflicted with the restored run

Found by a model tester.

**Symptom.** The operator copied the verifiers' `nodes/` into the run directory to read a stopped run, and then restored a backup. Later, while one verifier was down,
`backup` and `revoke` failed with a conflict, and advised emptying an intact verifier.

**Cause.** A command reads the files of each verifier that does not answer, and compared the discarded history with the restored one.

**Fix.** A copied ledger is ignored if its last epoch precedes the history of another copy. Any conflict that remains says which side is a copy, and where.
Without another copy, `--allow-outdated` still reads the discarded history.

**Cost.** One more download of the state, only while a copy stands in for a silent node.

**Test.** `test_copy_of_a_discarded_history_is_ignored_while_its_verifier_is_down`.
