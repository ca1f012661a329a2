# A 7B verifier under its whole load

## Problem

An end-stage verifier should sustain a step every 10 s on 16 cores, in under 32 GB, and a step during a
snapshot should take at most 1.2 times the median. Its parts had only been timed apart.

## Results

`python -m benchmarks.real_size`, last stage, 16 virtual cores of an idle Zen 3 machine with OpenSSL 3.0.
One run each. Time limits ended the first three early, and the first has only warm-up steps.

| Optimizer | Commit | Steps | Median step | CPU seconds | Of the event loop | Slowest step of a snapshot | Peak memory |
|---|---|--:|--:|--:|--:|--:|--:|
| Muon | `cdad8ec` | 4 | 42.1 s | 510 | | | 35.1 GB |
| | `a89a40b` | 20 | 21.5 s | 210 | 11.4 | 1.11 times | 32.2 GB |
| AdamW | `cdad8ec` | 12 | 18.6 s | 68 | | | 34.2 GB |
| | `a89a40b` | 22 | 17.1 s | 64 | 11.3 | 1.02 times | 31.5 GB |

The time is missed with both optimizers, and the memory with Muon. It was still growing by one retained
delta a step, with up to 0.7 GB to come. Deltas were halved after these runs.
[The table of release 0.4.0](performance-of-0.4.0.md#one-7b-verifier) has later figures.

Commits continued throughout the snapshots. Only a run's first attempt waits, for the initial snapshot,
which is copied while the workers download. The periodic snapshots had not ended after 13 steps, and
most of their copy to the backup was still to come. They were written at 40 to 55 MB/s, far below
their limit, probably because each part waits for the event loop.

## Roofline

| Limit | Seconds a step |
|---|--:|
| 16 cores: 210 or 64 CPU seconds | 13 or 4 |
| [Muon's products](muon.md#results) alone | 9 |
| The event loop's thread, which moves 8.3 GB through TLS | 11.3 |
| Its AES-GCM alone, at 2.9 GB/s | 2.9 |

On a busy Zen 5 machine, that thread spent 34% in the kernel, 31% in AES, 19% in libc and 11% in Python.
The copy of the update log is one connection beside 30 uploads, so storing it took 8.9 s with AdamW.
Reaching 10 s needs TLS outside the event loop, which was not built. Threads would not do for reception,
since Python decrypts 16 KB for each release of the interpreter lock. A
[newer OpenSSL](real-size.md#the-whole-chain) would remove about a quarter.

## Changes

These comparisons are single runs on the busy Zen 5 machine, whose wall times vary by a factor of two.

| Change | Effect |
|---|---|
| Large buffers from `mmap`, and one array in place of five for an upload's sample | The heap reached 9.1 GB, against 11.7. `malloc` had put released buffers into its holes. |
| One `malloc` arena | 7.3 GB, against 8.1 at the same step. |
| Each attempt's head in bfloat16 | 1.05 GB less. |
| A thread touches an upload's pages first | Page clearing fell from 12% to 4% of the event loop. |
| One kernel call sums a tile of all uploads: 2,000 calls in place of 61,000 | Within the noise: 6.1 s, against 5.4 to 14.5. The arithmetic is 13 CPU seconds. |
| Blob chunks are not copied; snapshots are limited to 150 MB/s, not 250 | Not measured alone. |

We suspected reference cycles for the heap's growth, but forced collections found no garbage. Computing
the new moments only after the commit would save another 2.1 GB, for one more pass on the commit path.

This benchmark replaced `wire.py` and `wire_stalls.py`, which earlier entries cite. `cdad8ec` has them.
