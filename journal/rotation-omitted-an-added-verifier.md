# A rotation omitted a verifier that another operator had added

Found by a model tester, on real processes.

**Symptom.** `rotate-credentials` on an older copy of the operator's directory gave new keys to a removed verifier, and none to its replacement. The run stalled.

**Cause.** The command asked the ledger for the members only if its own run file had a removal.

**Fix.** It always uses the leader's state, or else the verifiers' ledger. It stores the members before the new secret, because no node answers a repetition.
Refusing the outdated copy was rejected: the current one may be the stolen one.

**Cost.** Without a leader, one read of the verifiers' ledger.

**Test.** `test_rotation_includes_a_verifier_that_another_copy_has_added`.
