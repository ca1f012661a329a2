# Verifiers could start from different checkpoints

This was a known issue of 0.4.0. Each verifier read its own cached revision or directory, so a run could silently
combine stages of two models. One verifier could also combine a cached shard with a newer one. An independent model
tester of the operator's tools got the same mixture from a bundle with an outdated run file.

**Fix.** Each stage reports a fingerprint: the commit of a hub model, or a hash of a directory's weight files. The
`Initialization` record needs them equal, and the run stalls with both verifiers' names until they are. All files of a
hub model come from the commit of its cached `config.json`. A hash of the content was rejected for hub models, because each
verifier would download every shard. At least one verifier must have read the coordinator's `model.checkpoint`, and its
tokenizer must be that of the data.

The comparison with `transformers` ran only two layers. It runs a second time with all layers and 256 tokens, and
`per_layer_config` is refused. One run with all layers and 4,096 tokens was tried first: `load_config` took 45 s for SmolLM2-135M.

**Tests.** `test_missing_and_different_checkpoints_stall_until_they_are_corrected`,
`test_all_files_of_a_hub_model_come_from_one_commit` and `test_setting_that_acts_only_in_the_last_layer_is_refused`.

**Cost.** Each verifier reads all weight files of a checkpoint directory once.
