# A rotation omitted a verifier that another operator had added

Found by a model tester, on real processes.

**Symptom.** `rotate-credentials` on an older copy of the operator's directory gave new keys to a removed verifier, and none to its replacement. The run stalled.

**Cause.** The command asked the ledger for the members only if its own run file had a removal.

**Fix.** It always uses the leader's state, or else the verifiers' ledger. It stores the members before the new secret, because no node answers a repetition.
Refusing the outdated copy was rejected: the current one may be the stolen one.

**Cost.** Without a leader, one read of the verifiers' ledger.

**Test.** `test_rotation_includes_a_verifier_that_another_copy_has_added`.

## Open: no node answers

With every node stopped, the rotation on the outdated copy still omitted the replacement, on real processes. The run stalled, and `status` named that verifier and its credentials.
A second rotation and `init`, once the other nodes ran with the new keys, gave it a bundle, and a coordinator led again. Nothing was lost.

The copy's files are the same as without the other operator's command. Only requiring a running node would prevent it, and an operator may have stopped all nodes because their keys were stolen.
The same holds for [`invite` on a copy of an ended run](invitations-of-an-outdated-directory.md). `test_outdated_copy_notices_a_change_while_no_node_answers` is expected to fail for both.
