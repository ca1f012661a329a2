# A copy of an abandoned phase could be started

Found by reading the code.

**Symptom.** `start` accepted a copy of a phase's directory from before `--abandon-phase`. Two phases then have the same workers, and neither has the other's evictions.

**Cause.** The command removes the inheritance only from the directory that it knows.

**Fix.** `start` reads `successor.json` in the ended run's directory, and refuses if that has a higher `replacement_count`.

That first accepted a missing directory as proof of no replacement. `start` now refuses if the directory is not at its path, as `restore` does for unreadable evidence.

**Cost.** A phase whose predecessor's directory has moved needs a link at the old path, or `start --allow-outdated`.

**A second operator.** If a second operator abandons the phase from their own copy of the ended run's directory, the first operator's directories are the same, bit for bit, as without that command.
Only the ended run's ledger has the replacement. `start` cannot require it, because the next phase takes over its addresses by default, so its nodes have stopped.

If the phase has other addresses, an old verifier keeps running to redirect the workers. `start` now reads that ledger, if it answers, and refuses (`test_running_predecessor_shows_that_another_operator_has_replaced_a_phase`).
That can cost `start` a timeout of 5 s. These were considered for the default case, and not built:

| Option | Why not |
|---|---|
| `--abandon-phase` needs the abandoned directory | The loss of that directory is a reason to abandon a phase, and a copy of it would pass the check. |
| `start` reads the ended run's keys in etcd | It helps only a run with etcd whose keys remain. |
| `start` is confirmed by the ended run | It would close the case, but the operator would have to run it before stopping the old nodes, and an ended run whose disks are lost would block its phase. |

## Both commands use one directory

The earlier options all tried to inform the first operator. It suffices to refuse the second one: `start` reads one directory, so `--abandon-phase` must write to that one.
The hand-over stores the inode number and the birth time of its `credentials/` in `successor.json` and `predecessor.json`. Each command refuses a directory with other values. A rename keeps them, and a copy of the files does not.
Both checks are needed, because either operator may hold the copy.

`--abandon-from-copy` is for a lost directory. It is not `--allow-outdated`, because `init` needs that one for the weights of a stopped run, and [one option for both](two-phases-forked-the-run.md) once caused a fork.

**Cost.** The options are also needed after a move to another file system, or after a `chown` on one without birth times. `--abandon-phase` needs its option too if the ended run's directory was read-only, if `init` was interrupted before it wrote `successor.json`, or if release 0.6.0 created the phase.
A disk image has the same inodes and times, so two operators with clones of one machine are not told apart.

**Tests.** `test_copy_of_an_abandoned_phase_does_not_start`, also `without_its_predecessor`. `another_operator_has_abandoned` now passes.
`test_ended_run_has_one_successor_and_issues_nothing` tries to abandon a phase from a copy before the hand-over, and from one after it. Three tests of `test_inherited_bans.py` replace the directory with a copy, and now pass the option.
