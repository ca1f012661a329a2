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

## A regression of this fix

**Found by** another model tester, with raw text beside a token file of text that had the Instruct tokenizer's end token.

**Symptom.** The next phase ended the raw text with that token. Of 48 held-out documents, 34 had been trained on.

**Cause.** The export's end token was chosen from the `.meta.json` of the prepared sources, and raw text has none there.

**Fix.** If the run has raw text, its end token wins, unless the step trained on text that had only other end tokens. The script now gives 0 of 42.
Preferring the checkpoint's token in every run would, by reading, select the turn's token once the conversations have been moved.

**Test.** `raw_text_takes_precedence`, in the same file.
