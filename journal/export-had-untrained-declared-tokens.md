# The export of a run of 0.6.0 had a token beyond its vocabulary

A model tester found it with a run of 512 tokens, whose tokenizer has `<pad>` = 512 in `added_tokens.json`.

**Symptoms.** The export's tokenizer gave ID 512, and `export --tokenizer` refused the original. Both worked in 0.6.0.

**Cause.** [Declared tokens](declared-tokens-were-trained-as-text.md) were added at loading, and the export wrote them all.

**Fix.** The export uses `tokenizer.json` alone if the declared tokens exceed the model's vocabulary, or if the run began without a checkpoint on token files of a release up to 0.6.0.
They stay if the training data had one. The tester's exports of both releases now encode equally.
A first version used `count_known_tokens`, but these token files have no `vocabulary_size`, so that function counts the declared tokens too.

**Limits, by reading.** A token that `tokenizer_config.json` itself declares stays in the export, as in 0.6.0. `init --from-run --tokenizer` still refuses a tokenizer that exceeds the new vocabulary.

**Cost.** The export reads the token files' metadata once more, and loads such a tokenizer twice.

**Test.** `cannot_have_learned` in `tests/deployment/test_chat_run.py`.
