# Step 0 was listed as retained, but not stored

Four independent model testers found it. With `model.checkpoint` deleted, `rollback --step 0` deleted every step and
ended the verifiers. With other weights at that path, the run silently trained those. `configure`, `init` and `local`
refused to run without the checkpoint, and `export` wrote a Mistral run as Llama.

**Cause.** The ledger had no state for version 0, so verifiers read the path again. Each `load_config` opened it too.

**Fix.** Before the first attempt, each stage stores its initial snapshot on two machines, and an `Initialization`
record names them. Stage 0 also stores the checkpoint's configuration and tokenizer as a blob, which backups and exports
use. A coordinator tokenizes text before it has a ledger, so run directories and bundles keep the same files in
`checkpoint-metadata/`. The path of a started run may change only to the same weights. The first version accepted any path,
and another independent model tester showed that the run then ignored the new weights, or lost its tokenizer.

A run of 0.4.0 and a restored backup have no step 0. They return to it only if it follows from `training.seed`.
The coordinator refuses otherwise. It is no rule of the ledger, because stored ledgers contain such rollbacks.

| Rejected, not built | Reason |
|---|---|
| Record only hashes, and compare them before a rollback | The rollback would still need the checkpoint. |
| Name step 0 in the first commit | A run can wait days for volunteers, and a restart or a backup in that time would need the checkpoint. |

**Cost.** One more snapshot on each holder for the whole run, which is 16 bytes a parameter of the stage.

**Tests.** `tests/deployment/test_initial_state.py`.
