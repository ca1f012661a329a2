# Tokens that only `tokenizer_config.json` declares were trained as text

A model tester found it with a checkpoint whose `added_tokens_decoder` has `<think>`, and whose `tokenizer.json` does not.

**Symptom.** The run trained on `<`, `th` and so on, while `transformers` gave one token for the original and for the export.

**Cause.** Only `tokenizer.json` was read.

**Fix.** The declared tokens are added at loading, in the order of their IDs, as `transformers` does. A refusal would have made the user edit a downloaded model.
The tester's three encodings are now equal.

**Cost.** Data that contains such a token changes when it is prepared again. A stored run with a text source and such a checkpoint keeps its tokens, and warns that the text has changed.

**Test.** `only_the_settings_declare` in `tests/data/test_chat.py`.
