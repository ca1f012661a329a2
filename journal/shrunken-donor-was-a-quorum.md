# Two colluders that remained in a donor were its quorum

**Found by** a model tester, on separate processes, with stages of 6, 5 and 5. Stage 2 lost all its workers and took three from stage 0. Stage 1 then lost four and took the last honest worker of stage 0.
That did not even end the stall, because the arrival raised the quorum of stage 1. When one of its workers returned, the two colluders of stage 0 committed 50 and 45 forged steps in two runs,
without a strike. The script fixed the draw by pinning all others; a random one leaves these two in 1 of 15.

**Cause.** Two rules let a [shrunken run](voters.md#a-shrunken-run) spread out. The planner took a donor below its quorum (`can_shrink`), and the verifier then accepted a majority of those that remained.
We knew of the hole, but [believed](votes-with-an-honest-twin.md) that it needed the operator's evictions.

**Fix.** Both rules are deleted: a donor always keeps its quorum, and a moved member counts like an absent one. Deleting only the planner's rule was not enough.
A donor of 12 members that keeps 5 can hold all 4 colluders. Two of them get themselves evicted, and the other two were then a majority of the 3 that remained.

## What it costs

| Run | Before | Now | Remedy |
|---|---|---|---|
| 6 workers of one stage remain of three stages; the others are evicted | 2, 2 and 2 commit | Stalls at 3, 2 and 1 | One newcomer, at any stage |
| In general, fewer live workers than the sum of the stages' quorums | A donor gave up its quorum | Stalls | Newcomers, or returning workers |
| 15 of 30 members have moved, and the operator evicts 10 that left | The other 5 commit | Stalls: 5 of 20 members are live, and a step needs 7 | Two workers that enrol or move back |
| A stored run in which 0.6.0 took a donor below its quorum | Commits | Stalls after the upgrade (by the same rule; not run) | As above |

A trusted worker or a lower `verification.min_live_workers` also ends each stall, at the risk that the manual states.

**Tests.** `remain_in_a_shrunken_donor`, `remain_after_moves`, `after_their_own_evictions` and `stall_after_moves_and_evictions` in `tests/verifier/test_members.py`;
`second_outage` and `shrunken_run_stalls` in `tests/coordinator/test_rebalancing.py`.
