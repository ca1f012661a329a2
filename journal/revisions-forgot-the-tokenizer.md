# Data revisions forgot the tokenizer

Found by an independent model tester of the operator's tools.

**Symptom.** After a revision with only `.npy` files, the next one could have any tokenizer. A revision could also swap two added tokens.

**Cause.** A revision replaced the ledger's fingerprint of the tokenizer, which does not cover added tokens.

**Fix.** The ledger's state keeps the last known fingerprint, and hashes of the added tokens that any revision used.

**Cost.** Up to 45 KB in the record of a revision. Only the 4,096 added tokens with the lowest IDs are compared.

**Test.** `tests/data/test_token_meanings.py`.
