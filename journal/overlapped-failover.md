# A failover overlaps the refused attempts, and serves before the whole state is loaded

A failed verifier or leader cost [3.3 to 6.6 step times](overloaded-verifiers.md#faults-at-16-stages-of-30-workers) at the full shape of `home`. The target is 3.
All times are in seconds of the 7B run.

## Where the time went

`python -m benchmarks.goodput.virtual.failover --warmup-steps 6` runs 16 stages of 30 workers at the speed of the 7B run, so that each timeout has its true weight.
It forks after the warm-up, and compares each fault with a copy that has none. A step takes a minute on one core, so each column is one run of seed 0.
"Before" is `9df5b7ed`, and "after" is `73905c30` without the commits that reached the main branch after `62f6367c`. The warm-ups differ, so the kill came 4 s before a commit in the first, and 19 s before one in the second.

| Part | Verifier killed, before | After | Leader frozen, before | Limit |
|---|--:|--:|--:|--:|
| Detection, and the election | 2 | 1.9 | 1.7 | 2, the timeout |
| The move waits for the refused attempts' audits | 15.1 | 0 | | 0 |
| The load, until workers are served | 5.3 | 5.6 | | 1.5 for the replica at 10 Gbit/s |
| Workers reconnect, and their links are measured | 0.7 | 1.7 | 0.2 | |
| The first attempt | 36 | 43 | 38 | 36 |
| **The first commit** | **59** | **52** | **40** | 40 |
| Step time | 14.8 | 16.1 | 14.8 | |
| Lost step times, against the copy without a fault | 4.3 | 1.6 | 3.1 | |

The last row flatters the change: 15 s of the difference, or one step time, is the moment of the kill. The first commit is the fairer figure.
The state was the snapshot of step 0 and six logs, 6 GB. On average it is 14 GB, which takes the link 11 s, and at most 22 GB.
After the change, the load and the first attempt share the links with the refused attempts' audits, which took back 8 of the 15 s.

I had suspected the workers' reconnection and the forgotten link estimates. Workers wait at another verifier and arrive before the load ends,
and a new owner's first attempt took no longer than a new leader's, which forgets nothing.

## Changes

1. **The stage moves once each open attempt is refused**, and not once each has its record. Sealed attempts now notice the fault while they wait for their turn, so all audit concurrently.
   New attempts open as the refused ones free their slots, so the bound on memory holds. No audit is dropped.
2. **The replica loads first.** An attempt needs the master weights and the moments only for its optimizer step, 30 s after its start.
   The replica is a quarter of the snapshot and a twentieth of each log, so the new owner reads those ranges, checks the result against the ledger's `replica_hash`, and serves.
   No format changes. Any failure falls back to the whole load, and after a failed load no attempt opens until one succeeds.
3. **A verifier that restarts and keeps its stage** refills the window at once too. Before, only a move did that. Its gain was not timed.

| 3 stages of 8 workers, verifier killed, virtual time | The stage moves | First `Plan` | First commit | Lost step times |
|---|--:|--:|--:|--:|
| Before | 5.9 | 11.3 | 27.9 | 3.8 |
| With 1 | 2.0 | 7.5 | 24.8 | 3.3 |
| With 1 and 2 | 2.0 | 4.3 | 20.1 | 2.7 |

| 8 stages of 7 workers, seed 1, virtual time | First commit, before | After | Lost step times, before | After |
|---|--:|--:|--:|--:|
| Kill | 49.9 | 27.9 | 2.9 | 2.9 |
| Freeze | 52.1 | 28.3 | 2.8 | 2.9 |
| Partition | 52.0 | 30.8 | 2.6 | 2.6 |
| Loss of power | 52.5 | 30.5 | 2.8 | 2.9 |
| Leader killed | 31.7 | 30.3 | 0.9 | 2.7 |
| Leader partitioned | 29.3 | 30.5 | 1.2 | 2.7 |

The leader's path did not change, so its rows show the error of "lost step times": the two copies without a fault had steps of 12.4 and 10.6 s, and the first ended with two slow commits.
Within one version the comparison holds. A verifier cost 1.7 step times more than the leader before, and costs 0.1 more now.

## Real processes

`python -m benchmarks.goodput.failover` with 4 stages of 5 workers and 24 microbatches, at the speed of the 7B run. Both versions ran at the same time on three cores, except for seed 1,
while other jobs loaded the machine's 32 cores to between 45 and 100. Steps took 7 to 13 s.

| Seed and fault | Verifier: first commit, before | After | Leader: before | After |
|---|--:|--:|--:|--:|
| 1, kill; the machine was quieter for "after" | 48 | 27 | 26 | 22 |
| 2, freeze | 41 | 40 | 30 | 32 |
| 3, kill | 33 | 29 | 22 | 26 |
| 4, freeze | 41 | 36 | 32 | 35 |
| 5, kill | 40 | 31 | 23 | 25 |

The gain is small here, since five workers audit little and the processors were the limit. For seeds 1 to 3 the benchmark took the step time from the first eight steps alone,
which gave 7.0 and 9.1 s for one seed, and losses of 2.2 to 6.0 step times before and 0.4 to 4.7 after. It now fits all commits. On seeds 4 and 5, the verifier then cost 3.1 and 2.3 step times before, and 2.7 and 2.6 after; the leader cost 1.7 and 2.1, and 2.0 and 0.0. That difference is within the noise.

One run of 2,048 workers on several machines had both changes. A frozen verifier's stage moved after 5 real seconds, the refusals ended after 21 to 48, and the first attempt took 83, at a step time of 30.
It lost **4.9 step times**, which includes an unrelated move before the second commit.

For a real middle stage, on three busy cores and a local disk, the replica's 1.6 GB took 1.3 s to allocate and 1.1 s to read. Sixteen deltas and the hash took 5.6 s, or 8.0 s of processor time.
The whole load of a real stage was not measured again, because it needs 40 GB. In the [whole 7B run](whole-7b-model.md), the wait for the refusals was 63 s of the 250, and the load 37 s.

## Costs

- The replica's bytes are read twice, which adds a seventh to a load, and its deltas are applied twice.
- A verifier that is silent for just over the timeout now loses its stage. Before, it kept it if it answered before the audits ended.

## Options that were not built

| Option | Estimate | Why not |
|---|---|---|
| A new leader adopts the open attempts | 0.3 step times in place of 2 to 3 | An attempt's ID has the epoch, and that ID is the fence against a deposed leader. Stages would have to repeat replies to `Plan`, `Reduce` and `Prepare`. |
| Only the lost stage repeats its work, from its neighbours' hand-offs | 1.5 to 2.3 | The new owner needs the replicas of all open attempts, and the neighbours a second delivery. |
| Drop the refused attempts' audits | About 7 s at the full shape | An attacker's work in those attempts would go unchecked. |
| The backup keeps the state in memory | No load | 6.5 GB more on each verifier, and it still lacks the memory to run two stages. |
| Inspect the first flow only after the load | As change 2, without its second read | Each statistical check would have to wait for its weights. |

## What stands in the way

The first attempt on idle links takes 36 to 43 s, which is 2.4 to 2.7 step times. So a fault costs that plus 2 to 9 s, less the time until the next commit would have come:
by calculation about 2.1 to 2.7 step times on average, and up to 3.2 just before a commit. Only keeping the open attempts, by the first two options, goes below that.

The simulator passed 80 seeds of the default faults, and 20 each of `hung-disk`, `tight-disks`, `relays`, `pins`, `shared-hosts` and `removal`, except for six that met an unrelated `KeyError` in the rerouting of hand-offs, since fixed.

**Tests.** `tests/coordinator/test_failover_cost.py` and `tests/training/test_replica_rebuild.py`.
