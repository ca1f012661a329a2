# Adding or withdrawing verifiers stalled the run or ended a node

Found by independent model testers of the ledger and of operations, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| Adding two verifiers while one of three was down stopped all commits. | A new mirror was accepted only by three voters of the five, and there were two. | Until their `Epoch` is confirmed, any newer leader needs the old quorum, so that quorum accepts them. |
| After a wrong address was corrected, the leader kept dialling it. | `Peers` ignored a list that was shorter than an earlier one. | A list replaces the addresses at its indices. |
| A node that started while a later withdrawn verifier was in its run file refused the next file. | It compared the count with its first run file. | It compares with the members in its ledger. |
| A verifier that never ran could not be withdrawn after `start`, and the run could not begin without it. | `init` took an accepted `start` for a ledger with members. | It accepts fewer verifiers while the start is pending and the remaining ones answer without an epoch. |

An empty verifier in a bare majority is covered by the [witnesses](run-file-made-a-complete-copy.md).

Tests: `test_two_verifiers_join_while_one_of_three_is_down`, `test_corrected_address_replaces_that_of_a_longer_list` and
`test_node_accepts_a_run_file_without_a_verifier_that_never_joined`.

**Cost.** To withdraw a verifier during a pending start, `init` must reach the remaining ones. It was not measured.
