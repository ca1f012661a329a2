# The audits' tail and needless rerouting in large stages

At 128 workers a stage, the last audit ended 24 s after the 90th percentile, and hand-offs were rerouted on quiet links. Times are in seconds of the 7B run.

The runs below are in virtual time, with three stages and a delay of 7 s each way for the others. Only the middle stage had auditors, and verifiers had 40 Gbit/s. Each is one run.

## Rerouting on quiet links

| Cause | Fix | Test |
|---|---|---|
| A worker reports half of its earlier downlink: each step's deltas fill the verifier's link, or the earlier rate was too high. Its queue was long by plan, for its device, and so its hand-offs moved | A link has slowed down only if its queue takes 1.5 times as long as at the planned rates | `only_if_its_queue_takes_longer` |
| A worker's results of two attempts can go to two relays at once. Each frame then showed half of the uplink | The estimate counts connections, and not only whether one is a relay's | `results_for_two_relays` |

At 128 workers, 39 and 28 microbatches moved in two runs of 14 steps before, and none after. Single replies that are late by about 2 s still move a few.

**Wrong lead.** Most of the moves with relays came from the benchmark: its engine sent 4 KB for the first stage's empty input gradients. That is corrected.

## The tail

| Cause | Fix |
|---|---|
| The forecast of a worker's audits omitted its queued deltas, and the audits that waited for those. A worker that lagged behind the weights looked idle, and was drawn again and again: a forecast of 9 s took 36 s | They count. The test is `forecast_counts_queued_deltas` |
| The forecast had one later share and no delta, but a backlog can last three steps | A share and a delta overtake it in each step |

| 64 workers, seed 1 | Step | Mean attempt | Longest |
|---|--:|--:|--:|
| Before | 13.6 | 50.4 | 55.7 |
| Later shares and deltas alone | 14.1 | 52.2 | 63.3 |
| Queued deltas, and one later delta | 12.9 | 49.7 | 55.6 |
| Both | 13.0 | 48.9 | 52.9 |

| 128 workers, seed 2 | Step | Mean attempt | Longest | From 90% of the audits to the last: mean; longest |
|---|--:|--:|--:|--:|
| Before | 13.1 | 51.9 | 58.2 | 9.4; 15.4 |
| Both | 13.3 | 50.1 | 55.2 | 8.8; 11.4 |
| Before, with exact frame times | 12.0 | 47.5 | 50.4 | 5.5; 7.6 |
| Both, with them | 12.1 | 46.9 | 51.4 | 5.0; 7.1 |

**The gain at 128 workers is small. Virtual time does not reproduce the 24 s, and the real run was not repeated.**

The last auditors of the first two rows had slow downlinks that were estimated at twice their rate or more. At 40 Gbit/s, the emulator delivers a short frame at once, so the worker times it as 0 s.
The last two rows have a tenth of its timer tolerance, which avoids that, and their steps are at the limit of the devices.
I first suspected a full link of the verifier, but 160 Gbit/s left the tail as long. Whether real connections overestimate a downlink in the same way is open.

## Drawn auditors are still not replaced for speed

The draw omits the same 29%, so **the calculated risk is unchanged**. A drawn auditor that slows down misses its deadline, and the draw is repeated, as before.

A replacement for speed would drop an honest auditor from shares that colluders may have forged. With independent draws and a hostile third at the highest weight, one replacement in each share
multiplies the risk by about 6, by 3.5 if two auditors replace the one, and by 2.2 with three. Those figures are calculated, and none of these was built.

## Cost at 30 workers

Three stages with ten auditors each, 12 timed steps, and all changes of [the delays that block a worker](delays-that-block-a-worker.md) that could affect them. Each cell is the step and the mean attempt.

| Seed | Quiet: before | After | Links redrawn every 240 s: before | After |
|--:|--:|--:|--:|--:|
| 1 | 13.5; 52.0 | 13.6; 52.1 | 14.5; 57.3 | 16.1; 60.4 |
| 2 | 13.8; 53.7 | 13.8; 54.5 | 14.5; 57.1 | 14.4; 56.7 |
| 3 | 13.7; 54.3 | 13.7; 54.7 | 14.6; 57.4 | 14.0; 55.9 |

If a short backoff also lowered the number of contributors, the last column was 15.4; 59.4, then 14.7; 57.3, and 15.2; 58.7. So only a long one does.
The quiet runs and seed 2 precede that rule, which changed nothing on the other two seeds.

On real processes, three stages of 12 workers with 96 microbatches took 14.8 s a step, in one run of 16 steps at an eighth of the speed, without a control.
No attempt was refused, and the three attackers and no honest worker were evicted.
