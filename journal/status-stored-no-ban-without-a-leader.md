# `status` showed an eviction without a leader, and did not store it

Found by a model tester, on real processes.

**Symptom.** With the coordinator down, `status` printed an eviction from the verifiers' ledger. After the loss of all disks and a restore, the worker committed again.

**Cause.** Only a current leader's state was stored.

**Fix.** Without a leader, the bans come from the verifiers' ledger. It need not be current, because a confirmed ban is permanent.

**Cost.** A second read of the ledger, once for each new eviction.

**Test.** `test_eviction_that_only_status_has_seen_outlives_the_loss_of_all_nodes[coordinator-0]`.

## Without a verifier

A lead from reading the code, which then showed on real processes. With all verifiers down, a restarted coordinator reported the eviction, and `status` stored nothing: only a leader with a lease sent its state.
`GetLedgerState.min_length` now lets any coordinator answer that has as many records as the status. The verifiers remain the fallback, which can cost 5 s more, once for each new eviction. The case `[verifier-0]` of the same test failed before.
