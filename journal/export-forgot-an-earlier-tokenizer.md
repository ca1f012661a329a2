# `export` forgot the tokenizer of an earlier revision

Found by an independent model tester of the data fixes, on real processes.

**Symptom.** After a data revision with only `.npy` files, `export --tokenizer` accepted any tokenizer. After one without added tokens, it accepted one that swapped them.

**Cause.** The ledger had begun to keep the tokenizer of all revisions, but `match_data_tokenizer` read only the last one's.

**Fix.** It compares the fingerprint, the added tokens and the encoding of all revisions.
The first fix required every earlier added token. A tester showed that `export` and `init --from-run` then refused the run's own tokenizer after a revision
without them. Now only an ID with another meaning is refused, as in a data revision.

**Cost.** None.

**Test.** `test_export_checks_the_tokenizer_of_an_earlier_revision`.
