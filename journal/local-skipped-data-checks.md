# `local` did not check data that was edited in the run file

Found by an independent model tester of the operator's tools.

**Symptom.** A text file was added to a run on BPE tokens. It was read as bytes, and half of each step had wrong token IDs.

**Cause.** The launcher checked the data only if the arguments changed it, so it compared the edited file with itself.

**Fix.** It checks each revision that the ledger lacks. **Cost:** none.

**Test.** `test_local_checks_data_that_was_edited_in_the_run_file`.
