# Overlapping a 7B verifier's step, and what still limits it

The target of 5 s is **missed**, and the overlap **did not shorten the step**: about 9 s before and after. The peak memory fell from 31.9 to 28.6 GB,
and a standby's first commit came after 34 s. It had taken 75 s on four cores. Two failures that only real sizes show are fixed.

## Problem

With the [TLS kernel](tls-kernel.md), a last stage took 8.0 s with `int1` uploads. The sum and the optimizer took 4.9 s of that and the store 1.8 s, in sequence.
The default uploads then doubled, to 4.3 GB a step.

**Wrong guess:** that this sequence limited the step, for the [second time](verifier-step.md#what-failed). The sum is now mostly off the path, and the step waits for its uploads instead.

## Runs

`python -m benchmarks.real_size --stage last` with `int2`, on 16 virtual Zen 5 cores that the replayed nodes shared, while other jobs filled the other 16.
The rows are in the order of the runs. Times are of steps without a large transfer, from the third step on. "Before" is `d00323bb` with the same replayed workers.

| Code | Steps, s | Median, s | CPU, s | Event loop, s | Peak, GB |
|---|---|--:|--:|--:|--:|
| After | 8.7, 11.6, 9.8, 9.3, 8.7 | 9.3 | 59 | 2.7 | 28.6 |
| Before | 8.0, 8.8, 8.9, 9.0, 8.7, 9.4, 9.5 | 8.9 | 60 | 2.8 | 31.9 |
| After, with `sys.setswitchinterval(0.1)` | 7.6, 9.8, 10.1, 7.2, 8.0 | 8.0 | 61 | 2.6 | 28.6 |
| That with at most 96 parts of an upload | 8.2, 10.4, 11.3, 8.1, 9.1 | 9.1 | 65 | 2.9 | 29.1 |
| After, without `SSL_MODE_RELEASE_BUFFERS`, beside a profiler and a compiler | 9.3, 13.2, 8.7, 9.9, 21.3, 9.1 | 9.6 | 70 | 3.6 | |

The old code ran only once here, so a regression of a few percent is not excluded. Its steps are more even. None of the three experiments is kept.

On an idle machine, the verifier had 16 virtual Zen 3 cores with AVX2 to itself. The target there is 10 s.

| Code | Steps, s | Median; mean, s | CPU, s | Of that, the sum | Flow, s | Peak, GB |
|---|---|--:|--:|--:|--:|--:|
| Before | 13.5, 14.5, 14.2, 14.3, 14.7, 14.8, 14.6, 14.9 | 14.6; 14.4 | 140 | 25 | 16 to 30 | 32.0 |
| After | 12.2, 18.6, 13.6, 12.0, 17.6, 12.1, 11.5, 16.2 | 12.9; 14.2 | 128 | 19 | 9 to 20 | 28.6 |
| Before, cut short | 13.2, 13.8 | | 134 | | 25 | 32.3 |

The median is lower, but **the mean is not**. Every third step is now slow and moves 1.4 times the bytes of the others. We did not find why the attempts form groups.

## What limits it

Every run moved 9 to 10 GB in a step, or about 1.05 GB/s. So did [an echo server](verifier-step.md#the-interpreter-lock) on the same transport. Meanwhile the cores were
60% idle, and the event loop computed for under a third of the time. Its timer of 10 ms was 2 ms late at best, and up to 50 ms during Muon or a burst of uploads.
A forward check took 140 ms for 14 ms of CPU time.

A thread held the interpreter lock in about half of the samples: the event loop in 23%, the checks in 22%. Each frame of a worker needs two turns of the loop,
and each turn waits for that lock behind up to 50 threads. We take that for the limit, but no experiment removed it, so it is **not proven**.
[A later entry](interpreter-lock.md) proves it.

| Tried, one run each | Result |
|---|---|
| `nice` 10 for the optimizer's threads, on 13 cores | 10.1 s, against 10.2 s |
| Three threads for the checks of hand-offs | Steps of 7.0 to 7.9 s while the checks fell behind, and then one of 20.7 s |
| Keeping OpenSSL's record buffers. A quarter of the waits had been for the lock of `malloc`, which has one arena. | The step did not become shorter. The kernels' allocations still wait for that lock. |
| Muon on 4 matrices with 4 threads each, or 7 with 2, in place of 3 with 7, on 13 cores | 1.8 to 2.0 s, against 1.9 to 2.1 s, for more memory |

Untried: relays on the verifier's machine in this benchmark, which would take the checks and the audits to other interpreters; uploads in a process of their own; and a free-threaded CPython.
At 10 Gbit/s, the 5.4 GB that this stage receives take 4.3 s, so the target has little slack even then.

## Changes

| Change | Gain by itself |
|---|---|
| Accepted uploads are summed in batches, from the start of the previous step's store. A discarded upload discards the sum. | `Reduce` sums for 0.34 s after the last verdict, in place of 1.34 s. It costs one more tensor. |
| The moments take a step's gradient at the start of the next step, from its log. No tensor is changed in place, so snapshots need no lock. | Two tensors fewer, or 4.3 GB by calculation |
| A later attempt's uploads leave room for those of older ones. The budget is 4.5 GB, and was 2.5 GB plus the oldest attempt's. | With the rows above, the peak fell by 3.3 GB. |
| A step's element-wise passes share the replay's tiles, and a sparse delta's segments are selected by a partition. | The optimizer without Muon takes 1.1 s, in place of 1.8 s. |
| The inverse rotation has a constant shape for blocks of 128. | 5.3 to 3.0 ns for 16 values. The sum's CPU time fell from 11.2 to 9.3 s, with the batches' passes. |
| The trellis decoder has constants for `int1.5` to `int3`. | The sum of `int2.5` uploads: 19 to 8.6 ns for 16 values |
| Frames are not zeroed. | 12% of the event loop's samples fell to 2%. |
| A file enters direct mode once, not for each block. | Not measured |
| A blob arrives on four connections. | 14 GB in 18.5 s, in place of 22.3 s. One run each, under unequal load. |
| A log's chunks are joined in a reused buffer, by the replay's threads. | Not measured |

Rejected by calculation: two tiles in the halves of each int32 lane are exact for only three of six passes, which gains a tenth. The last join of the Cholesky
recursion in int16 would save 0.6 core-seconds.

## Two failures at real size

- **Parts multiplied.** A busy verifier measures low uplinks, so it asked for smaller parts, down to 4 KiB, and became busier. Each spare part and each tick scans a
  link's queue, which was a third of the event loop's samples. Steps of a light configuration grew from 3 s to between 11 and 40 s on an overloaded machine. A transfer now has at most 256 parts.
- **Hand-offs arrived at 30 a second.** All of them share one connection, and each needed two turns of the loop. Once `Prepare` was shorter, flows of 22 to 33 s set the pace.
  After a bulk frame of a trusted peer, one read now takes up to 8 MiB, and flows take 7 to 14 s. The checks then come in bursts, which may explain the uneven steps.

## Transfers and takeover

The first, third and fourth run above continued with a transfer, so the last two had their experimental settings.

| Transfer | Steps beside it, s |
|---|---|
| A backup | 10.9, 10.3, 8.9, 8.1, 13.0, 7.8, 9.1 |
| 30 joins, which outlasted the run | 9.5, 12.4, 9.5, 9.3, 14.3, 12.8, 9.3 |
| The stage's snapshot and its neighbour's, which outlasted the run | 10.7, 11.4, 10.3, 10.1, 9.1 |

The medians are within 20% of each run's other steps, and single steps are not. Against the 9.1 s of all three runs, the joins' median is 4% higher and their mean 21%.

The standby loaded the snapshot of step 0 and 28 logs, 21.2 GB, in 27.1 s, and committed after 34.3 s. It had the longer switch interval, and ran with
`--set optimizer.name=adamw --set training.microbatch_count=60 --set compression.weight_gradient=int0.5`. The default load would commit later.

## The benchmark

- On an overloaded machine, up to half of the replayed workers became late, which lightened the load. That explains the missing contributors of earlier runs, at least in part. The benchmark now
  replaces no worker. A real verifier under that load would give honest workers failures, though no strikes.
- The timers wrote to a file from the measured threads, and each write released the interpreter lock. The first two runs above still did.
- The replayed neighbour stores its log at the start of `Prepare`. A real one does so at the same time as the measured stage.
