# A command reported an unconfirmed entry that a later command omitted

An untried lead of release 0.6.0, which a model tester reproduced on separate processes.

**Symptom.** The leader's disk hung during `evict`, and the leader was killed. Both verifiers had the entry, so `status my-run` showed the eviction as current. Then one verifier returned with an old disk while the other was down,
and `status` on the coordinator's bundle was current without the eviction. `evict` itself never succeeded.

**Cause.** A command counts an entry that every later leader must adopt (`_is_final`), and no log records that it did. Another command took the coordinator's log as proof of all that was reported (`_is_unreported`).
Three verifiers had the second flaw too, if the first command counted the coordinator's copy of the entry.

**Fix.** Both parts are needed.

- With an even number of verifiers, or several on one machine, the leader syncs an entry before it sends it. In other layouts, any majority has an intact copy of a reported entry.
- A coordinator's log that has the unconfirmed entry does not show that it is unreported. The command then needs verifiers that rule that out, or a leader.

An earlier attempt rejected this, because `export` would refuse after an ordinary crash in mid-append. That matters for a local run, whose every stop is such a crash, and whose commands all read the same files. So a local run keeps the old rule.
In a deployment, only a command on a coordinator's bundle, or on copied directories, reads that log.

| Option | Why it was not built |
|---|---|
| The first command counts only confirmed entries | Verifiers forget the last confirmation in a power loss. With the coordinator's machine gone, no command would have an answer. |
| The first command makes the verifiers sync a confirmation | The old disk forgets it, and the other verifier is down. The second command would need a quorum after each restart, even with an idle coordinator's log. |
| The second command reports the coordinator's entry | If that disk is then lost, a third command omits it. |
| A quorum syncs each confirmation before the leader reports it | It would close the case below too, for a further round trip and sync in each record. Untried. |

**Cost.** With two verifiers, the median append took 10.7, 15.0 and 9.4 ms, against 8.1, 7.8 and 7.3 ms in alternating runs, on three heavily loaded cores (`benchmarks.operations.ledger --step-count 300 --verifier-count 2`).
After a crash in mid-append and a verifier's restart, a command on the coordinator's bundle can need a leader or `--allow-outdated`.

## A leader that still waits

A leader that still waited for etcd or its disk made a command omit the entry, although a command that could not reach that leader had reported it. The entry was not lost.

Two designs closed that case, and each broke something worse. In both, a leader's status and state first wait up to 3 s for the entry that its mirrors may have, and are otherwise not current.
Their commits begin with "Try reporting a final entry" and "Try sending an entry to the mirrors".

| Design | Result |
|---|---|
| Every command reports an entry that no election can discard | `still_awaits` passes, and 15 of 134 other cases fail. While etcd is down, commands report a record that etcd lacks, against the promise of confirmation. No status is current then, so `rollback` cannot list the retained steps, and with one verifier down no command reads the ledger without `--allow-outdated`. |
| Mirrors get an entry only after etcd has it, and a command is uncertain while the leader awaits one that they have | `still_awaits` passes, and 15 of 366 other cases fail. 14 of them specify or rely on the old rule. The other is a new wrong answer: after the leader's crash, `status` lists no pending rollback, because only etcd or the leader has it and commands do not read etcd. Each append also waits for etcd and the mirrors in sequence (not timed). |

Both made the leader uncertain whenever it waited. The third design lets the lease decide who answers, so a leader that keeps its mirrors behaves as before.

- A command counts an unconfirmed entry only on a quorum of mirrors that have no live leader. If they have one, it reads again, for up to 1.3 × `cluster.failover_seconds`, and is then uncertain.
  Those reads ignore entries that arrived after the first. Otherwise a busy leader could have a new undecided entry each time.
- A mirror whose lease expires during an append gives no lease until that entry is confirmed. So if a command can have reported the entry, the leader's status is not current, and no command omits the entry on its word.

Any two quorums share a mirror, so at most one of the two answers is given. Nothing is written, and an append is unchanged.

**Cost.** After a leader's crash in mid-append, a command can wait for the lease to end. While etcd is down, a leader that has also lost a quorum's lease is not current until etcd returns, and a command that cannot reach a live leader is uncertain.
A command that reads the files of stopped verifiers cannot see a lease, which can outlast their stop by `cluster.failover_seconds`.

**Tests.** `returns_with_old_disks` in `tests/deployment/test_unwitnessed_tail.py`, and `that_the_leader_lacks` in `tests/storage/test_faulty_syncs.py`. `still_awaits` gave the second command a leader that kept its lease after all mirrors had lost it, which can no longer happen.
It now covers every set of such mirrors in 12 layouts. `lease_that_expires_during_an_append` checks the leader, and `outlasts_the_pause_of_its_leader` uses real processes and etcd.
