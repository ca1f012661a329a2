# One oversized token made the export renumber the pretrained ones

**Found by** a model tester of the fix that omits untrained declared tokens. A checkpoint had 514 rows, and declared tokens 512 to 514. The export gave token 513 the ID 512, without a warning.

**Cause.** One token beyond the vocabulary made the export omit all declared tokens that the run's data lacked, although the checkpoint had rows for them.

**Fix.** With a checkpoint, each row counts as trained, so the export keeps the checkpoint's tokenizer. The tester's script passes for a new run. No further tester has tried it.

**Test.** `test_export_keeps_declared_tokens_with_pretrained_rows`.

## Open, from the same tester

- An export keeps a token beyond the vocabulary if `tokenizer_config.json` declares it (`configured_token_beyond_the_vocabulary`). We tried no fix. Each of the last three fixes of declared tokens had caused another bug.
- `start` skips its marker if the ended run's directory is read-only (`read_only_predecessor`). An error would refuse every start beside an archived run, after the coordinator has accepted it. A marker before the request would block the abandonment of a phase that never started. We built neither.
