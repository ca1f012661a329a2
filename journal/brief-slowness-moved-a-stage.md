# A brief slowness moved a stage

In three of six runs of 480 workers on shared machines, a stage left a verifier whose processor was slow only briefly. Each move left a gap of 80 to 90 s, where `765fa8ae` had none of over 40 s.
A model tester measured it. Those runs were not repeated, and their traces do not tell which of the first two causes applied.

## Causes

1. **The decision used old evidence.** A finding outlasted its slowness by one or two steps, and every wait counted as that verifier's loss, also one from before the slowness.
   In virtual time, pauses that ended after 33 s moved the stage at 42 s, when its attempts were about to commit.
2. **A slow verifier got the timeout of a dead one.** At a twentieth of the speed, a callback of 0.1 s exceeds it.
   The links' probes had the same fault, so verifiers that all paused excluded each other.
3. **A return ignored the cause of the loss.** A link on which polls time out looks healthy without load. At full shape, a model tester also saw a stage return to a verifier that was still throttled.

## Fix

A verifier also reports its last second. A move needs three step times of waiting that its slowness in those seconds explains, and a slowness that continues.
That is the rule of ski rental: a shorter slowness moves nothing, and a longer one costs at most the move and as much again.

Timeouts are divided by the fraction in which the process ran. The leader sends the longest one with its polls, because a neighbour that drops its connections also refuses the attempts.
A timeout during a slow link counts as slowness, with its backoff. No stage returns within 10 step times of a reported slowness.

The allowed step also grew by 2% in each slow step, so a verifier that made steps under 1.7 times as long never left. That growth is deleted.
It spared one move if the workers slowed down beside a slow but harmless verifier, at the price of an unbounded loss.

| Option | Why not |
|---|---|
| The standby loads the stage first | It saves the 4 to 6 s until the first attempt in the runs below, of 37 s until the next commit. The rest refills the pipeline. |
| A move without refusals | Two owners would share one detector and its workers' sessions. Not built. |
| Wait three step times for every silence | It doubles the cost of a power loss. So a sudden freeze of over `failover_seconds` still moves the stage. |

## Results

Virtual time, with the command of [the first design](slow-verifier.md#results) and `--faults pause:3`, one run each. Lost steps are exact to 1.

| Pauses of 90%, for so many step times | 2 | 3 | 4 | 6 | No end |
|---|--:|--:|--:|--:|--:|
| Before: moves; lost steps | 0; 1 | 1; 5 | 1; 6 | 1; 5 | 1; 5 |
| After | 0; 1 | 0; 2 | 1; 4 | 1; 5 | 1; 5 |

A lasting slow processor, disk, link or backup's disk lost its stage after 39 to 47 s, in place of 30 to 34 s, with 4 to 6 lost steps as before.

A backup's slow link, which made steps 1.45 times as long and used to stay, left after 15 step times.

**Real processes,** with `benchmarks.goodput.slow_verifier`, 3 stages of 4 workers, and one core each of a machine with a load of up to 100. The quiet step varied from 11 to 18 s, so lost steps are exact only to 2.
"After" includes the [corrected rate samples](stalled-verifier-overestimated-uplinks.md), but not yet the deleted growth.

| SIGSTOP for 90% of each period | Before: moves; lost steps | After |
|---|--:|--:|
| 0.5 s, for 2.5 step times before and 3 after | 0; none | 0; none |
| 1.5 s, for 2.5 step times | 0; 4, and 0; none | 0; 4 |
| 0.5 s, without end | | Steps of 1.3 times the quiet one, and a move after about 16 step times |
| 0.5 s on all verifiers, for 14 step times | Five assignments, [earlier](slow-verifier.md#what-stands-in-the-way) | No move, and 2 commits |

So these small real runs did not reproduce the needless move. Only virtual time did.

**Cost.** A report grows by one `Performance`. A verifier that loses power while it is slow is replaced after up to 16 s, in place of 2 s.

**Tests.** `tests/coordinator/test_move_cost.py`, and `polls_time_out`.
