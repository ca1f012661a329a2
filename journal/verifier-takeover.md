# Where the time of a verifier's recovery goes

## Problem

Recovery from a verifier's loss took 4.5 to 5.25 s, against a target of 5 s. The benchmark printed only
the total. It now splits it at the refusal and at the start of the attempt that commits.

## The parts

`tiny` with 16 × 30 workers, on two 8-core AMD EPYC virtual machines whose speed varied by a factor of 2.

| Part | Seconds | Bound by |
|---|--:|---|
| From the last commit to the fault | 0.2 to 0.7 | The benchmark's status poll. It is work that the fault discards. |
| Silence until the leader decides | about 2.1 | `failover_seconds`, and the allowance for slow replies |
| `Refusal` and `Assignment` | 0.04 | Two appends |
| The new owner loads the stage | 0.04 to 0.18 | |
| Three quarters of the workers rejoin, and the leader's poll sees it | 0.2 to 0.6 | The workers' retry delay, 30 TLS handshakes, and a poll every 0.2 s |
| The step | 1.7 to 4.2 | The processor |

Our guess had been the replay of the stage's updates. At this size it is the smallest part. Everything
but the step takes about 3 s, so the target holds only while a step takes under 2 s.

## Options

| Option | Result |
|---|---|
| **A worker's retry delay passes at the verifier that it asks, which replies as soon as the stage moves** | Chosen. See below. The rate of joins is unchanged, and so is the rule for a failover. |
| Workers ask after 1.5 s of silence instead of 2 s | In 42 simulator seeds with a paused verifier, the mean time from the assignment to the commit fell from 1.11 to 0.86 s. On real processes (4 × 30 workers, 2 cores) the takeover took 0.37 to 0.58 s in 6 trials, against 0.26 to 0.75 s in 9: the handshakes then bound it. Not kept, because it adds joins under overload. |
| A shorter `failover_seconds`, or a failover at the first refused connection | Not built. A restart takes 1 s, and would then move the stage twice. |
| Faster polls after an assignment | Not built. The attempt starts 0.08 to 0.16 s after the workers are ready. |

Recovery time without the step, in seconds. Old and new ran alternately, twice on each machine, with 12
trials for each cell. The new code also had that day's other changes.

| | Before: median, range | After |
|---|--:|--:|
| Killed verifier | 3.09, 3.00 to 3.25 | 2.70, 2.46 to 3.41 |
| Paused verifier | 3.00, 2.58 to 3.11 | 3.00, 2.51 to 3.22 |

The worst trial ran while the machine's steps slowed from 1.7 to 4 s. In 22 simulator seeds, the change
alone cut the mean time from the assignment to the commit from 1.26 to 0.84 s after a kill, and from 1.20
to 1.16 s after a pause. A paused verifier's workers notice its silence no sooner than the leader, so they
have no delay to save.
