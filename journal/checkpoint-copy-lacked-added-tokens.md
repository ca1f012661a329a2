# A run's copy of its checkpoint lacked `added_tokens.json`

A model tester found it with a checkpoint that declares tokens only in that file.

**Symptoms.** After the checkpoint was deleted, `export`, `evaluate --data` and `init --from-run` refused the stored tokenizer.
If `additional_special_tokens` also listed `<tool>` (513), the export gave it 512, the ID of `<think>`, without a warning. Release 0.6.0 did so too.

**Cause.** The tokenizer read the file, but `METADATA_FILE_NAMES` omitted it. Without it, `transformers` numbers the listed tokens from the end of the vocabulary.

**Fix.** A run stores the file. The checkpoint's fingerprint covers only the weights, so it is unchanged, and a started run keeps its copy.

**Cost.** A hub checkpoint needs one more look-up. Offline, it gives a warning if the cache has no record of the file.

**Open.** The copy of a run of 0.6.0 has no record of these IDs, so its export still renumbers them: `copy_of_an_earlier_release` is expected to fail.

**Tests.** `copy_of_a_checkpoint` and `ids_of_listed_special_tokens` in `tests/data/test_chat.py`.
