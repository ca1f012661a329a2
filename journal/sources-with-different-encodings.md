# Sources could share a vocabulary, but encode text differently

Found by an independent model tester of the operator's tools, with a tokenizer that lacked its merges.

**Symptom.** `init` accepted two token files of one corpus, with 156,416 and 348,687 tokens.

**Cause.** Only `export` compared the hash of a probe's encoding.

**Fix.** `init` and `local` compare it among the sources and the checkpoint. Files of 0.4.0 have no such hash, and pass. It has no cost.

**Test.** `test_init_refuses_tokenizers_that_share_only_their_vocabulary`.
