# A copy of an abandoned phase could be started

Found by reading the code.

**Symptom.** `start` accepted a copy of a phase's directory from before `--abandon-phase`. Two phases then have the same workers, and neither has the other's evictions.

**Cause.** The command removes the inheritance only from the directory that it knows.

**Fix.** `start` reads `successor.json` in the ended run's directory, and refuses if that has a higher `replacement_count`.

That first accepted a missing directory as proof of no replacement. `start` now refuses if the directory is not at its path, as `restore` does for unreadable evidence.

**Cost.** A phase whose predecessor's directory has moved needs a link at the old path, or `start --allow-outdated`.

**Still open.** If a second operator abandons the phase from their own copy of the ended run's directory, the first operator's directories are the same, bit for bit, as without that command.
Only the ended run's ledger has the replacement. `start` cannot require it, because the next phase takes over its addresses by default, so its nodes have stopped.

If the phase has other addresses, an old verifier keeps running to redirect the workers. `start` now reads that ledger, if it answers, and refuses (`test_running_predecessor_shows_that_another_operator_has_replaced_a_phase`).
That can cost `start` a timeout of 5 s. The default case stays open. These were considered for it, and not built:

| Option | Why not |
|---|---|
| `--abandon-phase` needs the abandoned directory | The loss of that directory is a reason to abandon a phase, and a copy of it would pass the check. |
| `start` reads the ended run's keys in etcd | It helps only a run with etcd whose keys remain. |
| `start` is confirmed by the ended run | It would close the case, but the operator would have to run it before stopping the old nodes, and an ended run whose disks are lost would block its phase. |

**Tests.** `test_copy_of_an_abandoned_phase_does_not_start`, also `without_its_predecessor`. `another_operator_has_abandoned` is expected to fail.
