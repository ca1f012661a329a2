# The status advised evictions that could not end a stall

**Found by** reading, during a check of each remedy that the status names.

**Symptom.** A stage without a quorum always advised evicting its departed members. That cannot be undone, and changes nothing if one worker is live, if `min_live_workers` is a number, or if the missing members have moved.

**Fix.** `select_quorum` also computes the quorum without the absent members. The status names the eviction only if the live workers reach it.

**Test.** `test_shortage_names_the_eviction_of_the_departed_only_if_that_ends_it` applies the eviction to random stalls, and compares the outcome with the advice.

## The remedies, on separate processes

Seconds until six further steps had committed, in one run each with two stages. They include the start of a worker.

| Stall | Two members restart | `min_live_workers = 2` | A trusted worker | One newcomer | All departed are evicted |
|---|--:|--:|--:|--:|--:|
| 3 of 10 live, after a crowd | 8 | 3 | 6 | 6 | 2 |
| 3 of 9, after turnover | 7 | 4 | 5 | 6 | 1 |
| 2 of 7, after 4 moved away | 6 | 2 | 5 | 7 | 1 |

In the last row, the evictions lowered the other stage's quorum, which could then give a worker back.

## Why the stalls stay

A list of under 11 members could be a quorum if nearly all of it agrees, such as 5 of the first 6. If a tenth of a run is hostile and arrives at random, that fails for 5.5 in 100,000 lists, by calculation.
But colluders choose when they arrive. Six first members of 20 are within today's hostile third, and `test_up_to_10_first_members_of_30_are_no_quorum` requires that they commit nothing.
Six honest ones [send the same messages](votes-with-an-honest-twin.md), so the rule was not built. `remains_of_a_crowd` and `turnover_of_a_small_stage` remain expected to fail.
