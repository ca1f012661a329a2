# Workers could repeat or block the moves to a stalled stage

Suspected by an independent model tester of scheduling, and reproduced in the planner.

**Repeated draws.** Where a stage needs its attackers for a quorum, their absence is a stall, and moves for a stall had no budget.
Two such stages exchanged workers without limit. A leader now makes twice as many of these moves as the run has workers, and then
one an hour. A budget without a refill was rejected, because a real stall would then last for good.

**Blocked donors.** A stalled stage took no worker from a smaller one, and workers that never finished their download counted toward its size.
They now count for 10 × `scheduling.rebalance_seconds`. Workers that the leader sent there count without a timeout. Otherwise a stage
whose downloads are all slow would drain every donor.

**Left as it is.** False shortages can use up the budget of moves for speed, which costs only goodput. Both budgets start again with each leader.

**Tests.** `test_faked_stalls_cannot_repeat_the_draw_without_limit` and
`test_endless_downloads_of_a_larger_stage_neither_block_nor_drain_the_donors`.

**Cost.** Once a leader has used up its budget, a real stall waits up to an hour for each move. It was not measured.
