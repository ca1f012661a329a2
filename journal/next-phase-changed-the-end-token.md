# A next phase ended its text with another token

**Found by** a model tester, with a base checkpoint, a text source, and conversations from a tokenizer whose `eos_token` ends a turn.

**Symptom.** `init --from-run` tokenized the unchanged text with that token, so every document had a new key. Of 48 held-out documents, which were shorter than a passage, 36 had been trained on.

**Cause.** The export has the conversations' tokenizer, and a text source takes the checkpoint's `eos_token`.

| Option | Result, by reading |
|---|---|
| Make the text's token the export's `eos_token` | Changes each chat template that prints `eos_token` |
| Record it in the lineage | `prepare-data --tokenizer EXPORT`, and a run that names an export as its checkpoint, would still differ |
| **Record it in the export's `tokenizer_config.json`, if it differs** | Chosen. `transformers` ignores the key. |

The script then gave 0 of 42 trained documents. An explicit `--tokenizer` gets the key too. Exports of earlier releases lack it, so runs that began from one keep their tokens.

**Test.** `next_phase_ends_text` in `tests/deployment/test_chat_run.py`.
