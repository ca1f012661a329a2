# `init --from-run` accepted another tokenizer

Found by an independent model tester of the operator's tools.

**Symptom.** After the first run's token files had moved, a derived run accepted data whose token IDs had other meanings.

**Cause.** The check used the exported tokenizer, which the export finds through those files.

**Fix.** `init` also compares the data with the tokenizer fingerprint in each earlier run's ledger, as for a data revision. It has no cost. A ledger of 0.4.0 has no such fingerprint.

**Test.** `test_derived_run_cannot_change_the_tokenizer_of_deleted_data`.
