# `status` did not list a request that waited before its record, and the change applied later

Found by an independent model tester of the [fix of the interrupted rollback](interrupted-rollback-applied-later.md).

**Symptom.** After Ctrl-C, a leader's current `status` had no pending change, which the command calls conclusive.
- `evict` had been sent while etcd was down. The worker was evicted after the repair.
- `rollback` was in its first check, and the operator's link had failed, so the leader still saw an open connection. 19 of 24 steps were deleted.

**Cause.** The leader listed only the records in its queue and in the ledger. An eviction first waits for a lock, which a stalled commit holds,
and a rollback for its first check. The addition of verifiers was never listed.

**Fix.** The coordinator registers each request of the operator until its handler ends, and lists those instead of the queue. It omits only a `rollback` or
a change of settings whose connection is closed, since that withdraws it. An unconfirmed `Epoch` that adds verifiers is listed too.

**The same mistake elsewhere.** A leader that stepped down to add verifiers kept the addition in memory. If it was cut off then, it added them
in a later term, after another leader had reported no pending change. It now discards the addition if its log has a later epoch.

**Cost.** The operator must repeat a discarded addition. The command says so.

**Tests.** `test_status_lists_an_eviction_that_waits_for_a_stalled_commit`, `test_status_lists_requests_that_wait_for_a_verifier`, and
`test_unrecorded_addition_is_discarded_after_the_epoch_of_another_leader`.
