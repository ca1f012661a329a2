# A restore, a next phase or a rotation used other verifiers than the ledger had

Found by two model testers, one of them also in a random sequence of commands.

| Sequence | Symptom |
|---|---|
| Backup, replace a verifier, restore | The removal applied, and the addition did not. Steps committed on one machine, and its loss took them. With one verifier left, every term ended with "the owner and the backup of a stage must differ". |
| A removal that `configure` refuses, then a restore or a next phase | The removal applied, with the same loss. |
| The same, then a rotation | The verifier kept its old key, and the run stalled. |

**Cause.** `init` writes a change of the verifiers to every run file before a leader has seen it. Three commands took that request for the membership.

**Fix.** Only what a ledger accepted counts.

- The next phase and the run file of a backup take the members from the ledger.
- `init` and `configure` keep the accepted members in `members.json`, in the operator's directory and in each bundle, for the commands that may have no ledger.
- A restore takes the union of the changes in the backup, in the latest surviving ledger and in that file. A bundle of 0.6.0 has only its run file,
  so a removal that no ledger shows applies only if two verifiers remain, on two machines unless all shared one (`apply_member_changes`).
- An outdated bundle lacks later additions, so `resume` repeats them from the operator's directory, and fails while one does not answer.
- A ledger that 0.6.0 restored to one verifier now keeps a leader, and stalls until `configure` adds a verifier.

| Rejected | Why |
|---|---|
| Apply all additions of the run file too | A verifier that never started would block the first election, which needs every member. Refused removals would still apply. |
| A refused `configure` rewrites the run files | It misses an interrupted command, and an `init` that no `configure` follows. |
| Only `configure` writes a removal to the bundles | Additions stay ambiguous, because the new verifier needs its bundle first. |

**Cost.** `configure` and `resume` each read the leader's state once more: 0.70 to 0.85 s against 0.59 to 0.81 s, and 0.56 to 0.70 s against 0.50 to 0.60 s, in three alternating runs on a tiny deployment and busy cores.
`init --remove-verifier` without `configure` no longer takes a lost verifier out of a restore:
give it a new address, restore, and remove it then.

**Tests.** `tests/deployment/test_accepted_members.py`, `test_unconfirmed_removal_applies_only_if_a_leader_could_accept_it` and `test_sole_member_of_a_restored_run_does_not_take_both_copies`.
