# A hung disk on the leader stopped the run unnoticed

Found by an independent model tester of the ledger, with `ptrace` and with `fsfreeze`.

For the 150 s observed, no step committed, no standby took over, and `status` said `training`. Heartbeats need no disk,
and nothing timed the local log.

`TimedLog` wraps the log of every coordinator and mirror. An operation that takes longer than `failover_seconds` is the
ledger's stall cause. After 15 times that, a leader with a standby steps down, and a mirror reports an error, so that its
stages move. The leader also warns of such a standby.
The 5 s that apply to etcd were rejected: a sync on a machine that also writes snapshots can take longer, and
each failover ends the open attempts.

Test: the simulator's `hung-ledger` scenario, in `test_node_with_a_hung_ledger_is_replaced_or_named`.

**Cost.** A sync that is only slow, for 15 times `failover_seconds`, causes a needless failover.
