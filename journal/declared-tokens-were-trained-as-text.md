# Tokens that only `tokenizer_config.json` declares were trained as text

A model tester found it with a checkpoint whose `added_tokens_decoder` has `<think>`, and whose `tokenizer.json` does not.

**Symptom.** The run trained on `<`, `th` and so on, while `transformers` gave one token for the original and for the export.

**Cause.** Only `tokenizer.json` was read.

**Fix.** The declared tokens are added at loading, in the order of their IDs, as `transformers` does. A refusal would have made the user edit a downloaded model.
The tester's three encodings are now equal.

**Cost.** Data that contains such a token changes when it is prepared again. A stored run with a text source and such a checkpoint keeps its tokens, and warns that the text has changed.

**Test.** `only_the_settings_declare` in `tests/data/test_chat.py`.

## A regression and a gap

**Found by** another model tester.

**Symptoms.** After the upgrade of a run of 0.6.0 on raw text, `evaluate --data` gave 6.0923 in place of 5.9516. `local` warned of a change that nobody had made, and a next phase had other tokens and no held-out loss.
Tokens in `additional_special_tokens`, `extra_special_tokens` or `added_tokens.json` were still trained as text.

**Causes.** The tokens were added for stored data too, and only from `added_tokens_decoder`.

| Option for stored runs | Result, by reading |
|---|---|
| Recognize their token files, and mark their exports | Needs a new stored key, and misses runs that tokenize their text at each start |
| Remove the tokens from every export | Removes tokens that the checkpoint has learned |
| **Undo the fix for raw text** | Chosen |

**Fix.** Raw text, the default corpus and `encoding_hash` use `tokenizer.json` alone, as in 0.6.0. So does `evaluate --data`, unless the training data had a declared token.
If any file declares a token that `tokenizer.json` lacks, the added tokens now come from `transformers`, and the export lists them with their IDs.

**Cost.** Loading such a tokenizer imports `transformers`. **The first bug is open again for raw text**, where a run of 0.6.0 would otherwise change: `raw_text_of_a_new_run` is expected to fail. `prepare-data` gives the right tokens.

**Tests.** `keeps_the_token_file_of_release` and `each_declaration` in the same file, and `declared_tokens_only_if` in `tests/deployment/test_chat_run.py`.
