# After a restore, an evicted newcomer's invitation looked unused

Found by a model tester of the Python client.

**Symptom.** A member joined after the backup and was evicted. The restored run listed the invitation as `revoked`, so the documented bot issued another.

**Cause.** The backup does not know the worker, so its eviction became a plain `Revocation`.

**Fix.** That record has `is_eviction`, and the state and the inheritance keep those IDs. Such an invitation is `used`, without a worker ID. `resume` also marks those that 0.6.0 restored.
Enrolling and evicting the lost worker again was rejected, because the stored bans of all releases lack its identity. [A later fix](restore-omits-an-evicted-newcomer.md) lists it.

**Cost.** One field in a record, in the state and in the inheritance. Nodes replay their ledger once, because the checkpoint's version changes.

**Tests.** `test_invitation_of_an_evicted_newcomer_stays_used` and `test_next_phase_inherits_the_invitation_of_an_evicted_newcomer`.
