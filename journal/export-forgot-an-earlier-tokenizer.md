# `export` forgot the tokenizer of an earlier revision

Found by an independent model tester of the data fixes, on real processes.

**Symptom.** After a data revision with only `.npy` files, `export --tokenizer` accepted any tokenizer. After one without added tokens, it accepted one that swapped them.

**Cause.** The ledger had begun to keep the tokenizer of all revisions, but `match_data_tokenizer` read only the last one's.

**Fix.** It compares the fingerprint, the added tokens and the encoding of all revisions.

**Cost.** None.

**Test.** `test_export_checks_the_tokenizer_of_an_earlier_revision`.
