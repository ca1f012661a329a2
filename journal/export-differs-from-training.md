# Exports that did not match the training

Model testers found five, each with exit status 0.

| How it showed | Cause | Fix |
|---|---|---|
| The export had the checkpoint's chat template, not the data's | Nothing recorded the template | Token files and the ledger have its hash. `export` takes the data's tokenizer if only that matches, and otherwise refuses |
| After the token files moved, the tokenizer lacked trained tokens | The ledger's added tokens were compared only with those that the tokenizer has | Missing ones are detected too |
| New tokens in a padded vocabulary had a logit of -7.09, against a mean of -3.20 | Only rows beyond `vocabulary_size` were set | `init --from-run` sets every row from the first untrained ID, to the mean of the real tokens |
| From its second phase, a `qwen2` run's tokenizer had a token that the model lacks | `Qwen2Tokenizer`'s default `<\|endoftext\|>` was copied into the settings | Defaults outside the vocabulary are written as null |
| A Llama run with 3 heads and a hidden size of 64 did not load | `LlamaConfig` requires a multiple, whatever `head_dim` is | It is written as `mistral`. Refusing the shape would not have helped stored runs |

An explicit `--tokenizer` with another template only warns, because people train with a variant of a template and ship the original. So does one that lacks only tokens of an earlier revision.

Limits: for a chat file of release 0.6.0, the template is known only while its tokenizer's directory exists. If another tool wrote the token files, the spare rows may be trained, so they are kept.

The tests are in `tests/deployment/test_chat_run.py`, `tests/data/test_token_meanings.py` and `tests/model/test_huggingface.py`.
