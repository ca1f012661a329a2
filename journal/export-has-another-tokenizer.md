# An export had another tokenizer or end token than the run

Found by two independent model testers of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| SmolLM2's export encoded `"\n\n1"` as 3 tokens, and training as 2 | `GPT2Tokenizer` rebuilds the pre-tokenizer when it loads | The export names the generic class, and omits the keys that override `tokenizer.json` |
| A retrained tokenizer was exported | It was found by its path | Its vocabulary must match the fingerprint, which the ledger now has |
| A data revision changed the tokenizer, and relabelled earlier steps | Only the current sources were compared | A revision with another known tokenizer is refused |
| `generate` did not stop at the trained end token | The original's settings were copied | The data's end tokens are added to all three files |
| Named chat templates were lost | They are in a subdirectory | It is copied |

Replacing the original's end token in `generation_config.json` was rejected: a chat model must still stop at its own.

**Cost.** The export is not loaded as its model's own tokenizer class. A tokenizer with the same vocabulary and other merges or normalization is not noticed.

**Tests.** `tests/deployment/test_trained_data.py`.

## The same vocabulary with other rules

The fingerprint covers only the vocabulary, so a tokenizer with another normalizer or start token passed. `prepare-data` records a hash
of the token IDs of a fixed text, and `export` compares it. A hash of `tokenizer.json` was rejected, because another release of the library
writes the same tokenizer differently. A difference that this text does not show still passes, as does any with older or deleted token files.
A tokenizer that cannot encode the text gets an empty hash; the first version ended `prepare-data` with a traceback there.
An export without a tokenizer also omitted the end token that the ledger knows.

Tests: `test_export_refuses_the_same_vocabulary_with_other_token_ids` and `test_export_without_a_tokenizer_has_the_end_token`.

After a rollback, the export also listed the end token of data that only deleted steps had read. It skips periods without samples:
`test_export_omits_the_end_token_of_deleted_steps`.
