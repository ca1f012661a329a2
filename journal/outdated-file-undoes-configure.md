# Outdated and refused run files changed the settings

Found by independent model testers of histories, of the operator's tools and of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| A refused or interrupted `configure` rewrote the bundles, and applied later or ended a coordinator | It wrote the files first, in case the reply was lost | It writes them after the ledger has accepted |
| Repeating a failed `configure` undid another operator's change | The file then had the ledger's revision with other values | The same, and the leader checks the revision on which a queued change is based |
| Two `init --set` in an outdated directory undid a `configure` | A higher revision won, whatever it descended from | The file lists its ancestors, and applies only if the ledger's settings are among them. `init` refuses at once if a leader answers |
| The same `local` command undid a `configure` | Its arguments outranked the run's file | `local` ignores a value of an earlier launch that `configure` has replaced, and says so |
| An edit of `[data]` was reported as in force | The file was compared with itself | It is compared with the bundle, or with the ledger |
| A second `init` of a short file selected AdamW | Omitted keys meant release 0.3.0 | They come from the bundle |
| `status` and `--from-run` used a bundle's old settings | They read the file | They read the ledger |
| Setting a renamed key left both names | The writer did not rename | It does |
| `init` reverted an edit of `[model]`, and kept the rate of random weights for a new checkpoint | The directory's file was the lowest layer | An edit counts as explicit |

## Rejected

- **Only asking the leader in `init`.** The documented procedure also works while the nodes are down.
- **One base hash in the file.** After two `init` calls, the ledger may have the first one's settings or the earlier ones.
- **Ending a coordinator whose file has diverged.** A standby would be lost for another operator's command. It leads with the ledger's settings, and `status` warns.

**Cost.** After a lost reply, the run file is older than the ledger until the command is repeated.

**Tests.** `tests/deployment/test_outdated_settings.py` and `tests/coordinator/test_deferred_records.py`.

## What a second tester found in this fix

- A short file inherited the bundle's revision with the other omitted keys, so an outdated one passed as current. It inherits none now.
- `init --run-file` with the operator's own file undid a `configure`, as `local` had. It keeps the later value too.
- `local` also ignored a deliberate value that equalled an earlier default. Only keys that an earlier command named count now.
- The first `local` after an upgrade had no record of earlier launches. It uses the ledger's first settings.
- The refusal advised a revision that did not exist yet, with which the file undid the next change.
- The derived quorum survived as a configured value, and through a local run's file that was passed to `init`.

## One rule for arguments

A third tester undid a `configure` with an old copy of the run file, with the second of two earlier `--set` values, and with a file value that a `--set` had
hidden. Both commands had tried to recognize the *values* of earlier commands, and applied any other. `deployment/arguments.py` protects the *key*
instead: no preset or file without the current revision changes a configured key, whatever its value. Only a `--set` needs a history, which keeps all of them.

| Rejected | Why |
|---|---|
| Always apply a `--set` | The same `local` command must resume a run without undoing anything. |
| Never apply a file to a started run | An edit of one's own file, such as a larger `step_count`, is a documented way to change a run. |

Without `arguments.json`, as after an upgrade, every key that has ever changed counts as configured.

**Rollback.** A later tester showed that `rollback` of a stopped local run launched its nodes from the outdated file. It resolves the settings as
`local` does: `test_rollback_with_an_outdated_run_file_undoes_no_configure`.
