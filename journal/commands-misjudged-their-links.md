# Commands misjudged a run over a bad link

Independent model testers of the core and of the tools found the first two, and suspected the third.

| Symptom | Cause | Fix |
|---|---|---|
| `status` called a training run `stopped` or `stalled`. | It could not reach the leader, and ignored that the verifiers followed one. | It says `unknown`, and "at least". |
| `status` failed when the verifier with the longest ledger died. | It read entries only from that one. | It collects the copies again. |
| `resume` and `evict` failed on a slow link. | The leader's state had a fixed 60 s. | The timeout applies to the time without progress. |

**Cost.** If the leader has just stopped, `status` waits `cluster.failover_seconds`, at most 5 s, and asks again.

**Tests.** `test_run_whose_leader_only_the_operator_cannot_reach_is_not_reported_as_stopped`,
`test_read_continues_if_the_verifier_with_the_longest_ledger_fails` and `tests/deployment/test_slow_ledger_reads.py`.
