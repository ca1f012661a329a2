# Unreadable weights ended the verifiers

An independent model tester of the connectors gave `init` a checkpoint with pickled weights. It passed, every verifier
exited after `start`, and the path could not be corrected.

**Cause.** `init` read only `config.json`, and a stage did not catch `CheckpointError`.

**Fix.** `init` and `local` check the name, shape and type of every tensor in a directory. For a hub model they check that
it has safetensors, without a download. A verifier reports the error as the stage's stall and retries.

**Tests.** `test_init_refuses_unreadable_weights` and `test_missing_and_different_checkpoints_stall_until_they_are_corrected`.

**Cost.** `init` and `local` open every weight file of a directory, or query the hub. It was not measured.
