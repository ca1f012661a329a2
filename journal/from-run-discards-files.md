# `init --from-run` discarded weights and settings

Found by an independent model tester of the operator's tools.

**Symptom.** With a run file that named a checkpoint, the new run trained that one in place of the export. The command also deleted an existing
`initial-weights` before it failed, and overwrote a prepared `run.toml`.

**Cause.** The source's settings were the lowest layer and replaced the directory's file. The deletion was meant for the export of a refused call.

**Fix.** The checkpoint and the seed outrank run files, and the directory's file is a layer. An existing `initial-weights` is refused, and a call that
fails removes only its own export. Comparing the old export with the new would not do: a running run has another step each time.

**Cost.** A seed in a run file is ignored with `--from-run`; `--set` applies.

**Test.** `test_from_run_uses_the_weights_and_keeps_the_operators_files` in `tests/deployment/test_outdated_settings.py`.
