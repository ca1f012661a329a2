# Commands presented an old, deleted or unconfirmed state as current

Found by independent model testers of the ledger, of operations and of recovery, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `status` said step 4 while the run was at 134, and `rollback` refused a retained step. | A cut-off standby answered first, and the command waited only 0.25 s for the leader. | A reply that is not current never ends the wait for the others. |
| A replaced leader said `paused` and current, after its successor had confirmed `resume`. | A leader was current until it stepped down. | It is current only while a quorum has answered a request from within `failover_seconds`, during which they promise no other epoch. |
| `export --step 20` returned weights that a rollback had deleted. | `--step` skipped the quorum check, as if a step number always had the same weights. | It needs a certain ledger, or `--allow-outdated`. |
| Copies of `nodes/` gave step 20 of 60 as the last. | Files in the run directory counted as the nodes' disks. | `status` says "at least", and other commands need `--allow-outdated`. |
| With an old run file, a replaced verifier that still ran gave the last step. | It was current, and one of two mirrors intersects every quorum. | Without a live leader, the reader also asks the coordinators. |
| In a unit test, a command failed although the leader accepted it. | A replaced leader's refusal came first. | A refusal waits up to 5 s for the other coordinators. |
| `rollback` listed the retained steps of a coordinator's old disk. | It ignored `is_current`. | It refuses. |
| In a unit test, an entry on a quorum counted although a silent log could outrank it. | A later leader can copy an old entry to a quorum without confirming it. | Unless all logs are read, a holder counts only if its promise is at most one epoch later. |
| With etcd down, `backup` had one step more than a later `status`. | A quorum of mirrors passed for a confirmation. | The reader asks the leader whether it still waits for that entry. |
| After a restore that missed one verifier, `status` blamed two other nodes. A missed standby went unreported, or filled etcd with the lost history. | The coordinator copied the longest log, and named only itself and the first other node. Nothing checked standbys. | A conflict lists both sides, and a coordinator in one reports no step count. The leader checks the standbys' heads, and a candidate writes to etcd only after it has checked the mirrors'. |

A sole coordinator was first exempt from that lease. A new tester added a standby while it was cut off, and it stayed current.

Copied directories first gave only a warning, and were refused once a command in that directory had seen a later state. But the copies of a run
that stayed stopped and of one that continued are the same bytes, so only the operator can tell them apart.

A replaced verifier could still [answer alone](replaced-verifier-answered-alone.md).

## Cost

`export --step` and `evaluate --step` need `--allow-outdated` if too few verifiers answer, and so does any read of copied directories. Without a current leader, `status`
waits up to 5 s for a silent coordinator.

## Tests

`tests/deployment/test_outdated_answers.py`, `tests/storage/test_leadership_reports.py`, and
`check_sole_verifier_with_an_old_disk`.
