# Abandoned snapshots filled the disks for good

Found by the simulator's `tight-disks` scenario, in 2 of its first 11 seeds.

**Symptom.** After a few restarts or moves, disks of the size that `init` names were full, and the stall never ended.

**Cause.** Each load of a stage writes a due snapshot again. The previous one stayed for the 64 attempts in which a record could adopt it,
and a stalled run opens no attempt.

**Fix.** Verifiers report their unadopted snapshots. While no attempt is open, the leader lists those that no owner claims in a `SnapshotRelease`.
The ledger rejects any later reference to them, so an outdated report costs at most another write. A verifier cannot decide this alone,
because a pending commit may name the file.

**Tests.** `test_abandoned_snapshots_are_deleted_without_a_commit`, and `tests/simulator/test_operations_scenarios.py`.

**Cost.** One more kind of ledger record, which release 0.4.0 cannot read, and at most another write of a snapshot after an outdated report. It was not measured.
