# Balanced audits

[Ten auditors](cost-of-ten-auditors.md) lengthened a quiet `home` step to 15.2 s, and the target was 12.5 s. All times are in seconds of the 7B run.

## Where the time went

Virtual time charges no processor time, and reproduces the real runs: 16.06 s against 16.3 s on four stages with seed 3. So the emulated devices and links are the cause, and not this machine's cores.

| Full shape in virtual time | Step | Attempt / 4 | Flow ends | Audits end: median stage | Slowest middle stage | Last stage |
|---|--:|--:|--:|--:|--:|--:|
| `765fa8ae`, seed 1 | 15.68 | 16.2 | 25.6 | 40 | 43.8 | 60.7 |
| `765fa8ae`, seed 0 | 15.24 | 15.3 | 26.9 | 42 | 55.6 | 51.8 |
| Moves and waiting audits, seed 0 | 14.80 | 14.8 | 29.7 | 41 | 45.5 | 54.5 |
| `117d3575`, seed 0 | 15.39 | 14.5 | 28.5 | 40 | 46.1 | 52.9 |

Each row is one run of 12 timed steps. Commits come in bursts, so the attempts are steadier: the last row ends with a gap of 25.7 s, and its 11 intervals have a mean of 14.4 s.

## The limit

Eleven workers compute each microbatch, in three passes each. With the claimant's repeated forward pass, 165 encodings and 27 deltas, that is 9,691 passes a step.
A pass takes 27.7 ms, and 36.6 ms at the last stage, which has the head. An audited microbatch also takes 26 Mbit of a downlink, or 13 Mbit at an end stage.
Each of a stage's 27 workers is limited by the slower of its device and its downlink. With perfect balance and no idle time, that gives:

| Seed | First stage | Middle stages | Last stage |
|--:|--:|--:|--:|
| 0 | 10.5 | 11.3 to 13.0 | 13.8 |
| 1 | 10.2 | 11.3 to 12.9 | 13.8 |
| 2 | 10.3 | 11.0 to 14.3 | 13.1 |
| 3 | 10.2 | 10.8 to 12.6 | 13.1 |

**No schedule reaches 12.5 s.** The earlier scheduler already kept the last stage's workers 91% busy on their limiting resource.

## Design

- The secret draw stays. If a vote has a full quorum, a periodic check moves reviews from the worker that would end the attempt last.
  A review that has begun moves only if a new start takes under half as long.
- A worker gets the audits of an earlier attempt first.
- A thirty-second of a worker's queued audits may wait at its device, or all that are pending if it has no later share. The device then computes while a delta is in transit.
  A stage that lags thus prefers throughput, and the others keep their hand-offs fast.
- At the last stage, `Backward` directly follows `Forward`. A large stage's executor already kept its latest forward pass, but the request came a round trip later.
  The emulated device now skips the same pass, and a test compares its count with the executor's calls.

Any ten auditors include an honest one while at most a third of up to 32 members is hostile. Beyond that bound, the draw used to stop 11 colluders almost always.
They can now attract reviews by answering first. One secretly drawn auditor that never moves would stop only half of their tries, and it would bring the tail back.

## Each change

A full run takes 20 minutes, so these have four stages, and a delay of 9 s each way for the other twelve. Each figure is a quarter of the mean attempt in one run of 12 to 22 timed steps.
Variants without a real difference lie up to 0.2 s apart.

| Variant | Seed 0 | Seed 3 | Decision |
|---|--:|--:|---|
| `765fa8ae` | 14.9 | 15.4 | |
| The ten fastest auditors, and any review moves for a gain of 25% | 15.6 | | Rejected: 8% of the audits were computed twice |
| The same, but a review that has begun rarely moves | 14.8 | | |
| The ten fastest, no moves, and audits wait at the last stage's devices | 14.9 | | |
| With moves too | 15.0 | | |
| And up to 30 pending audits, not 10 | 14.4 | 14.3 | |
| The same with the secret draw, moves for 10%, and a longer wait at the devices | 14.1 | | **Kept** the draw |
| Waiting audits in proportion to the queue, up to about 18 pending | 14.2 | 14.7 | **Kept** |
| And up to about 33 pending | | 14.1 | **Kept** |
| Uploads paced more slowly while many parts are pending: with 18; with 30 pending audits | | 14.6; 14.2 | Rejected |
| The early backward pass | | 14.2 | **Kept**: the flow is 2.8 s shorter, and the last stage has 2.6% fewer passes |
| With it, a window for uploads in seconds: one spare part; two | 13.8 | 14.3; 14.3 | Rejected |

The rejected variants were never committed. Moves alone gain nothing on a quiet last stage, whose devices are equal.
They help a middle stage with uneven downlinks: the audits of seed 0's stage 10 ended at 40.3 s, and no longer at 55.6 s.
The checks and moves take 4% of a virtual run's processor time. About a quarter of the reviews move, and 3% of those have begun.

## Real processes

Two stages of 30 workers with 6 attackers ran at a sixteenth of the speed, on three or four cores of a machine that other jobs were using. Each row is one run.

| Code | Seed | Load average on 32 cores | Step | Mean attempt / 4 | Late workers | CPU time, s |
|---|--:|--:|--:|--:|--:|--:|
| `765fa8ae` | 3 | About 35 | 16.8 | 16.3 | 0 | 1,171 |
| New, beside a test suite on the same cores | 3 | Up to 100 | 18.0 | 18.5 | 14 | 1,456 |
| New | 3 | About 55 | 13.6 | 13.3 | 1 | 1,565 |
| `765fa8ae`, at the same time as the next | 5 | 40 to 90 | 15.3 | 15.0 | 0 | 1,203 |
| New | 5 | 40 to 90 | 19.6 | 17.8 | 2 | 1,369 |

**Two of the three new runs were slower than the old code, so the gain is not established on real processes.** "New" also has the other changes of that day.
On seed 5, the audits ended earlier, but the first stage's uploads ended at 70 s, and not at 29 s. Its claims took 13 s, which suggests a long queue on some uplink.
Virtual time does not reproduce that: the same shape and seed take 13.2 s, against 16.4 s. So it may need busy processors, or the attackers. The cause is open.
There, without `EARLY_AUDIT_FRACTION` a step takes 12.7 s, so waiting audits do not pay on every seed.

Each real run evicted all attackers within eight attempts, and no honest worker. I did not find out how much of the added CPU time is the load, and how much the new code.

## Wrong guesses

- **Choosing the fastest auditors seemed to be the gain.** The secret draw already balanced the load, because it omits the busiest 29%.
- **Operands during the flow seemed necessary.** The limiting stages have a queue of two attempts' audits at all times, so an earlier start adds no throughput. It was not built.
- **A move seemed free.** Where devices limit the step, each repeated microbatch lengthens it.
- **The window of 10 pending audits seemed ample.** Digests wait for over 2 s behind the parts on a full uplink, and the device then ran dry.

## What stands in the way

The last stage's devices, which are busy for 90% of a step on seed 3. Slow downlinks idle them for 4%, full uplinks for 3%, and deltas for most of the rest.
Replies out of order could win the last two, which are 0.8 s. Beyond that, only less work or more devices help. These figures are calculated:

| Option | Gain at the last stage | Why not |
|---|--:|---|
| Ten computations, once evictions have lowered the quorum to 10 | 9% | It weakens the default |
| Half as many uploads, and thus encodings | 4% | Half as many volunteers get admitted work |
| A third more workers at the last stage | 24% | That exceeds 32 members, and `home` fixes 30 |

In three of the last full run's 12 attempts, one worker with a slow downlink ended its audits 8 to 11 s after all others. I had no time to find out why those did not move.
