# Pinned steps

**Problem.** The retention thins out checkpoints, a rollback deletes later ones, and a backup had only the last step. An operator who announced
"the model at 20,000 steps" had to export it in time, and lost its optimizer state anyway.

**Design.** A pin is a ledger record, and the ledger's state keeps the step's blobs live. Replication, repair, failover, garbage collection and
`audit` all follow `get_stage_blobs`, so none of them changed. A pin may name a future step, because a running run replaces its last step before a
command can name it.

## A rollback below a pinned step

| Option | Result |
|---|---|
| Refuse the rollback | Simplest. But a diverged run could recover only by giving up the milestone. |
| Keep it, and retain the retrained step too | Two states have one number, so `export`, `evaluate` and `init` each need another option, and a script silently gets the wrong one. |
| Keep it, and retain no other state under its number | Chosen. `--step N` names the same weights for as long as N is pinned, and says so if they are from before a rollback. |

A rollback cannot go forward to such a step: the data periods and the credit of the discarded steps are gone.

## Other decisions

- The copies are checked after the record, not before as for a rollback. The check rehashes gigabytes, and the retention could delete the step meanwhile.
- A pin that a holder's disk cannot keep until the last step is refused, since a full disk stalls the run weeks later.
- A pin whose two copies are lost must not end all backups, nor vanish silently. `backup` fails and names it. `--allow-outdated` omits it, the manifest
  says so, and `restore` unpins it. Otherwise the restored ledger would name blobs that nobody has.
- Each backup is self-contained, so it repeats every pinned step. Sharing blobs between backups would make deleting an old backup unsafe.
