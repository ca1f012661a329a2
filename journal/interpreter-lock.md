# The interpreter lock limited a 7B verifier

With ten auditors, a last stage took 16.7 s a step on 16 cores with AVX2, and now takes 11.8 s. The target was 7 s with AVX-512. That is **not shown**:
no idle machine with 16 such cores was available, and the event loop alone computes for 4 to 5 s of a step.

All runs are `python -m benchmarks.real_size --warmup-steps 3 --set storage.snapshot_interval_steps=100`, with `--stage last` unless stated. "Old" is `765fa8ae`.
The benchmark sets no auditor count, so it already had the default of ten. Only its docstring said four.

## The proof

[An earlier entry](verifier-overlap.md#what-limits-it) suspected the lock from a profiler's samples, which show who holds it but not who waits. A preloaded library of 30 lines
shows both. CPython 3.11 waits for the lock in `pthread_cond_timedwait` on `_PyRuntime.ceval.gil.cond`, signals `switch_cond` once it has the lock, and signals `cond`
when it releases it. The library wrapped these calls, and charged each acquisition, wait and hold to the thread's current line.

Each column is one run on ten Zen 5 cores of a busy machine, which the replayed nodes shared. The first ran beside a package installation. Without the library, that code took 12.9 s.

| For one step | Old | TLS threads without the lock, `4862f93f` | And fewer acquisitions, `2b6da2a0` |
|---|--:|--:|--:|
| Step, s | 19.9 | 12.1 | 10.0 |
| Acquisitions by TLS threads | 38,600 | 0 | 0 |
| By checks, sums and the disk | 32,100 | 32,100 | 13,400 |
| Acquisitions of all threads that had to wait | 39,300 | 12,600 | 6,400 |
| **The event loop waits for the lock, s** | **12.1** | 4.7 | 2.3 |
| It holds the lock, s; of that on a core | 5.9; 5.2 | 5.5; 3.9 | 5.6; 3.5 |
| Other threads hold it, s | 5.1 | 2.6 | 1.4 |

The old event loop held the lock or waited for it in 90% of a step. The lock was held for only 11 s of 19.9, which is why samples understated it.
The rest fits its 39,000 handovers at 0.2 ms each, in which the next thread wakes up. So the number of acquisitions matters more than the time for which they hold the lock.

The other suspects:

- **The replayed nodes** use 20 to 23 core-seconds of a step, in five processes. With 16 cores of their own and unchanged code, the step still fell by a third.
- **The benchmark's phases.** Its first step moves the traffic of four, so the next two or three are short, and steps alternate between 6 and 16 s. Only means of many steps compare.
- **The disk** writes 1.4 GB/s, or a log in 0.4 s. The old write took 1.6 s, because each block of 4 MiB waited for the lock.

## Where the time goes

The verifier had 16 idle Zen 3 cores with AVX2, and the replayed nodes 16 others. Old and new alternated, with seeds 11 to 13 and seven timed steps each.
"New" is `e5549822`, which also has other changes to audits and scheduling.

| For one step, in s | Old | New |
|---|--:|--:|
| Mean of each run | 16.8, 16.7, 16.5 | 11.6, 11.8, 12.1 |
| Median of each run | 16.2, 17.7, 15.8 | 11.3, 11.9, 11.8 |
| Slowest step | 21.5 | 14.0 |
| The limit: CPU time over 16 cores | 8.4 | 8.5 |
| Cores busy | 50% | 72% |
| `Prepare`, which the next one cannot overlap | 9.7 | 9.0 |
| Of that, Muon; the rest of the optimizer; the store | 5.4; 1.4; 2.4 | 5.9; 1.4; 1.3 |
| On disk: the own log; the neighbour's | 1.6; not measured | 0.9; 0.6 |
| Waiting for the backup's copy, beside the own write | 2.4 | 1.3 |
| The event loop computes; waits for a core | 4.7; not measured | 5.3; 3.2 |
| A forward check's wait and work, ms for each microbatch | 179 | 43 |
| Peak memory, GB | 29.5 | 29.1 to 29.4 |

Between two `Prepare` calls, the old verifier waited 7 s for audits and uploads, and the new one 2.8 s. There is one machine, so there is no tail of machines.

## Changes

| Change | Gain by itself |
|---|---|
| A TLS thread stays in one kernel. The event loop sends it the addresses of buffers on a socket pair, and gets sizes back. The system calls order the memory accesses, so there are no atomics. | The second column above |
| Checks run in batches of at least four. A hand-off is widened in one call, two short kernels keep the lock, and an end stage's zero operand is built once. | The third column, with the next three rows |
| The last stage's label rows have one kernel, in place of three arrays of 8 MB. | A forward check's CPU time: 4.1 to 1.8 s a step |
| A sum has 64 tasks, not 262. | 920 to 170 acquisitions. At the size of `home`, it now uses several threads: 24 to 10 ms on four cores. |
| A TLS thread keeps OpenSSL's record buffers, and has the policy `SCHED_BATCH`. | Not measured by itself. The event loop still loses its core while it wakes one, when all cores are busy. |
| All of the above, on the Zen 3 cores, one run each | A last stage: 17.0 to 10.8 s. A middle stage: 18.9 to 12.3 s. |
| Files are written in blocks of 16 MiB, and 24 chunks of a blob are in flight, not 8 (`6fa1a70c`). | The store: 2.3 to 1.3 s. A download holds up to 64 MiB more. |
| A transfer has at most 128 parts, not 256, in the same commit. The uploads of a middle stage of `home` already had fewer. | Not measured by itself |

The final code is 1 s slower than that single run of 10.8 s, and its event loop computes for 1 s more. The audits' balancer, the rerouting of hand-offs and the operands' digests came in between.
We did not separate their costs on that machine. A profile with home links gives them 8%, 2% and 4% of the event loop.

On the ten shared Zen 5 cores, a middle stage took 10.4 and 11.3 s in two short runs, the second with the preloaded library. The final code (`810bfcd4`) took 16.1 s there while a test suite
held the machine's load at 60 to 70. Its event loop then computed for 7.6 s, of which 18% chose spare parts of uploads, by scans of the links' queues. That run was not repeated on free cores.

A last stage's forward check of 16 microbatches took 190 to 310 µs for `tiny`, against 210 to 320, and 410 to 600 µs for `home`, against 470 to 770.
Those are three alternating runs on busy cores. The sum of `tiny` is unchanged, and neither preset uses TLS threads.

## What failed

| Tried | Result |
|---|---|
| Free-threaded CPython 3.14.7, with the old code, twice | Both runs failed within a minute with "operation forbidden on released memoryview object", on views that several threads shared. The second had the first such view removed. |
| The same with the new code, once | It committed no step in 400 s, on an overloaded machine. We did not find out why. It would also be further set-up. |
| A niceness of 5 for Muon's threads (`c0590601`) | The event loop waited 2.8 s for a core, with and without it. One run each, on shared cores. Reverted. |

**Wrong guess:** that the TLS kernel had already removed these threads from the lock. They returned to Python for each frame, each wake-up and each part of a write.

Not built: relays on the verifier's machine need addresses, and add a message for each request. A process for uploads would need shared memory for 4 GB a step,
and its requests share each worker's queue with the hand-offs. One buffer already serves all ten auditors, but TLS encrypts it for each.

## With home links

`--stage middle --links` gives the replayed workers the rates, round trips and devices that `stagewise plan` assumes. Linux paces both directions, and the neighbours add the path through the other 15 stages.
The verifier's own link is unlimited. Each row is one run of eight timed steps, on the ten shared Zen 5 cores.

| Links | Mean step, s | Plan, s | Its limit | The event loop computes, s |
|---|--:|--:|---|--:|
| Seed 1, a slow draw of the default | 17.9 | 17.9, with the old throughput | Uplinks, 16.4 s | 8.9 |
| Seed 2, `local.uplink_median_mbit=100` | 13.2 | 13.8 | Devices, 12.8 s | 6.2 |

With the old 1,000 MB/s, the plan for the second row would be over 16.7 s. So the verifier did not limit these runs, even on those cores.
An earlier run, before audits moved away from slow workers, took 20.3 s against a plan of 17.5 s, which had other links for the other stages.

## Memory

The estimate had three errors. An `auto` upload counted 108 MB, where fractional widths reach 130 MB. Each attempt's copies of weights for the two checksums and the test for gross hand-offs
were missing: 1.1 GB at the last stage. And a flat 10% for the heap was too little for a middle stage, which peaked at 28.0 GB against an estimate of 27.5 GB.

| Stage, in the first nine steps | Objects and the process, GB | Highest peak, GB | New estimate, GB |
|---|--:|--:|--:|
| Middle | 25.5 | 28.0 | 28.3 |
| Last | 28.1 | 29.5 | 30.0 |

The excess follows the hand-offs, of which a middle stage has twice as many. The estimate now adds 30% to them, and 3% to everything. Those are two constants fitted to two points, and the first stage was not measured.
For a whole run, it is 31.9 GB at the last stage. `tests/storage/test_footprint.py` and `test_memory_estimate_covers_the_largest_auto_upload` check it.

## What stands in the way

- **The event loop.** A step has about 6,500 requests: 2,560 audits, 512 tasks, and parts of uploads and deltas. The loop needs 0.7 ms for each. Its profile is flat:
  30% for commands and reports, 14% for the links' queues, 10% for the audits' votes and forecasts, 9% for uvloop, and 10% for copies and digests.
  It also waits 3 s for a core while Muon runs, and 2 to 3 s for the lock. Fewer and larger audit requests would help most.
- **`Prepare`,** with AVX2: 9.0 s, of which Muon's 77 core-seconds are 5.9 s. With AVX-512, Muon needs 20 core-seconds, and `Prepare` took 4.2 to 6.9 s on ten shared cores.
- Untried: threads that parse frame headers, which would save a command and a report for each large frame; hashing operands in a thread; a core reserved for the event loop.
