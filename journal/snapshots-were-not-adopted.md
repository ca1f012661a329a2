# Snapshots were not adopted, and updates filled the disks

Suspected by an independent model tester of blobs, and reproduced in the simulator.

| Symptom | Cause | Fix |
|---|---|---|
| A lower `snapshot_interval_steps` freed no space in a stall. Nor did a snapshot that had just filled the disk | Only a commit adopted a snapshot | A `SnapshotAdoption` record does, while no attempt is open |
| A snapshot whose copy took over 64 attempts was written again for ever | Its ID expired first | Each expiry doubles the lifetime of the next one |

A commit asks both holders for the snapshot first. For the record, the owner asks them every 5 s, and offers it only until the next time.
The leader appends it only in a stall or beyond the interval, so that the files of a paused or finished run usually stay as they are.

**Limit.** A disk needs space for the new snapshot before the old one is deleted. Without that, lower `checkpoint_count`.

**Tests.** `test_lowered_snapshot_interval_frees_updates_without_a_commit`, and the two `test_snapshot_...` of `tests/simulator/test_stall_recovery.py`.

**Cost.** One more kind of ledger record, which release 0.4.0 cannot read, and a query of both holders every 5 s while a snapshot is unadopted. It was not measured.
