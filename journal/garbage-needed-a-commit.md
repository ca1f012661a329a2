# Garbage filled the disks, and only a commit would free them

Independent model testers of storage and recovery stalled runs for good on disks of the size that `init` names.

| What stayed | Cause | Fix |
|---|---|---|
| Replaced snapshots | Each was kept for the 64 attempts in which a commit may adopt it. | The ledger's state lists the adopted ones, which are garbage once replaced. |
| Exported weights | They expired after 256 to 512 attempts. | [A lease](export-lost-to-garbage-collection.md) |
| A substitute's checkpoints | Every verifier kept the live blobs of all stages. | It deletes them after both holders confirm theirs. A stage's default owner and its successor keep them, to avoid a new copy after each restart. |
| Checkpoints beyond a lowered count | Only a commit pruned them. | The `Settings` record does, with a flag, because a ledger of 0.4.0 may roll back to such a checkpoint. |

A substitute whose mirror is behind may be a holder again without knowing it. Each request to store blobs therefore carries the
sender's ledger length, and the substitute deletes nothing until it has that many records.

The estimate includes step 0, the routes, an export and the replicas for downloads.

Another independent model tester then found three more stalls. Two substitutes filled their disks in a long outage, and nothing
moved when the third verifier returned, because only one was healthy. Stages move back in that case too. `init`'s estimate ignored
that the only verifier of a second machine stores every stage, and that a backup leases one more step.

Later fixes cover [abandoned snapshots](abandoned-snapshots-filled-disks.md) and [a lowered interval](snapshots-were-not-adopted.md).

**Tests.** `tests/simulator/test_verifier_faults.py`.

**Cost.** More fields in the ledger's state and in requests to store blobs, and higher disk estimates. A substitute that takes a stage again must copy its checkpoints again. It was not measured.
