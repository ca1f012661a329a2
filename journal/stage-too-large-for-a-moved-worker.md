# A worker that moved to a larger stage had no remedy

Suspected by an independent model tester of the volunteer's client.

**Symptom.** The end stages need more memory. A worker that fits only a middle stage exits at each start once it is assigned to an end.

**Fix.** The error names a smaller stage, and the invitation that pins a worker to it. The worker is not moved back: memory is a worker's own claim,
so attackers could use it to [select their stage](rebalancing-gives-attackers-a-quorum.md). The end stage gets another worker, as after any that does not arrive.

**Test.** `test_memory_error_at_an_end_stage_names_a_smaller_stage`.

## Moving it again

A later model tried two rules in the planner, with 4 stages of 30 workers, of which 6 each were hostile. The attackers faked 60 shortages by absence,
and claimed too little memory for the end stages.

| Rule | Runs of 500 in which attackers exceeded a third of a stage |
|---|--:|
| No further move | 59 |
| Move the worker to a random smaller stage | 114 |
| Move the worker back | 446 |

Any rule that serves an honest worker's claim serves an attacker's too, and gathers attackers in the smaller stages. That trades one volunteer's
second invitation for committed corruption, so `test_worker_that_cannot_hold_its_new_stage_is_moved_again` is expected to fail.

## Cost

The volunteer needs a second invitation. Only the message changed, and nothing was measured.

A third model limited the number of returns, in 300 runs of a similar attack.

| Returns allowed | 0 | 1 | 4 | Any |
|---|--:|--:|--:|--:|
| Runs in which attackers exceeded a third of a stage | 72 | 72 | 90 | 209 |

A limit of 1 does no measurable harm, and would pass the test. It was not kept: the first false claim uses it up, so it would fix only the test.

**Later.** Such a worker is now a [guest without a vote](guests.md), and the test passes with its declaration.
