# A revoked invitation made a worker trusted

Found by a model tester of the operator's tools, on separate processes, with etcd stopped by a signal.

**Symptom.** An enrolled worker presented a trusted invitation while the record of `revoke` awaited its confirmation. `revoke` succeeded, and the worker was trusted.

**Cause.** The leader derives an `InvitationBinding` from the confirmed state, and queues it behind the `Revocation`. An `Enrolment` has a rule against that, and a binding had none.

**Fix.** The order of the records decides. A binding of a used or revoked invitation binds nothing, and `get_trusted_workers` omits revoked invitations. The verifiers, the status, `invitations`, `revoke` and the hand-over all use it.

| Option | Why not |
|---|---|
| A rule that refuses the record | A released ledger with that order would no longer open. |
| The same rule, only for new records | It leaves the trust in such a ledger. |
| Dropping the trust in the fold | A released ledger can have commits that rely on it, so the rule for voters still accepts it. |

The leader's other derived records were read for the same race. `Enrolment`, `Rebalance` and `Commit` have rules, and a late `Renaming` or `Unpinning` grants nothing.

**Cost.** None.

**Test.** `test_binding_that_follows_the_revocation_gives_no_trust`. The model of the operator's procedures cannot delay a confirmation, so it lacks this case.
