# Full disks blocked the recovery after a repair

Found by an independent model tester of earlier fixes, on real processes.

| Trigger | Why the stall outlasted the repair |
|---|---|
| A long outage of one verifier | Checkpoints filled the substitutes, which then lost their own stages too, and had no space to take them back |
| Snapshots that failed slowly | Updates filled both holders, which then had no space for the snapshot that would replace them |

**Fix.** The leader opens no attempt that would use up a disk's reserve of one snapshot and 16 updates for each stage, if a snapshot is overdue or if
the verifier is a substitute that its stages have outgrown. Such a substitute also hands its further stages to any verifier that has the space.

**Rejected.** Admitting a substitute only for the run's final checkpoints would refuse every failover on disks of the size that `init` names,
even in the first week. A fixed limit on the updates would slow runs that have ample space.

**Cost.** A long outage stalls the run somewhat earlier.

The same tester noticed that a substitute on its owner's machine never deleted a stage that it had handed back. It now does.

**Tests.** `test_substitutes_stop_before_their_disks_are_full` and `test_updates_leave_space_for_a_delayed_snapshot`.
