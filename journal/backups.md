# Backups

Copies of a live run's bundles, taken seconds apart, did not restore: the newest ledger named blobs
that the earlier copies did not have yet.

## Copying one step of a live run

A verifier deletes a superseded blob within a second, and a detector state is superseded every step.

| Option | Outcome |
|---|---|
| Pause the run | Not built. A large backup would stop training for its whole transfer. |
| Retry with the newest step | Not built. It never ends if a transfer takes longer than the snapshot interval. |
| Copy a retained checkpoint | Not built. It is older than the last step, and has no detector state. |
| A ledger record that pins the step | Not built. It needs a leader, and a killed backup would pin the blobs for ever. |
| A renewed lease in each verifier's memory | Chosen. A verifier that restarts forgets it until the next renewal, but the second holder does not. |

`tests/deployment/test_backup.py` delays the download until a later step's blobs are gone.

## Restoring

Filling the operator's bundles was rejected: copying them again months later would silently return
the run to the backup. `restore` fills one verifier, and the other nodes refill themselves as after
any loss of a disk. No mirror is a voter at that point, so the election waits for all verifiers. One
that kept a later ledger contradicts the `Restore` record, and `status` reports the conflict.

The record has no time of its own, so restoring one backup on several verifiers gives equal ledgers.

## Measured

One stage of two layers of width 1,024, training on two verifiers over loopback, on a 32-core virtual
machine with other load. Three backups of 659, 798 and 937 MiB took 2.5, 2.8 and 3.2 s. Three restores
of the last took 1.4 to 1.6 s, and the run continued from it. No command exceeded 93 MiB of memory.
