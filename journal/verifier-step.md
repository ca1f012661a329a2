# A 7B verifier's step on 16 cores

The target is 5 s with AVX-512, and 10 s with AVX2. A last stage took 34 s on 16 virtual Zen 3 cores, and 21 s on 14 Zen 5 cores.

With [a TLS kernel](#the-interpreter-lock), it took 15 to 21 s and 8.0 s, which still **missed** both targets. The product has that kernel
in its [reviewed form](tls-kernel.md). The runs below used its first version.

[A later entry](verifier-overlap.md) has the figures with the reviewed kernel and `int2` uploads.

## Roofline

Core-seconds of one step of a last stage, with 536 million parameters and 30 `int1` uploads. Each measured column is one run of three steps of
`python -m benchmarks.real_size --stage last --steps 4 --warmup-steps 1 --set storage.snapshot_interval_steps=100`.
The Zen 5 run shared four cores with the replayed nodes. The bounds are calculated for Zen 5.

| Part | Bound | From | Zen 5, AVX-512 | Zen 3, AVX2 |
|---|--:|---|--:|--:|
| Muon | 13 | 6.9 T operations at the [kernels' rates](rational-muon.md#speed) | 21.3 | 83.0 |
| Sum | 3.5 | 16 G values, 12 cycles for 16 | 11.3 | 23.1 |
| Moments, delta, hashes, log, divergence check | 2.5 | 22 passes over 2.1 GB at 30 GB/s, and BLAKE3 | 4.2 | 6.2 |
| Results' decoding, features, checksum | | | 7.9 | 10.4 |
| Event loop | | | 4.9 | 13.1 |
| The rest, mostly the TLS threads | 7 | 8.2 GB at [0.9 s/GB](tls-threads.md) | 22 | 33 |
| Total | | | 72 | 169 |
| Total over 16 cores, s | | | 4.5 | 10.6 |

So both targets need nearly perfect overlap, or less work. The Zen 3 run used 5 of its 16 cores on average.

## Where the time goes

Wall seconds of that run: the sum 2.0, Muon 6.1, the rest of the optimizer 2.4, and the store 7.7, of which the local write took 1.9.
It had the first of the two reverted changes below. Its steps took 49.4, 33.8 and 27.8 s. The verifier's own `Prepare` took 16 s, but the slowest one 26 to 47 s. That is the
neighbour's, whose 570 MB log this verifier must download. On idle event loops, the same copy takes 0.8 s.

A frame needs two or three turns of the event loop, and the log shares those turns with 30 workers. All connections together moved under 0.3 GB/s.
With AdamW and 30 microbatches, steps still took 7 to 30 s. We suspect the interpreter lock: `SSLSocket.read` takes it for
each 16 KiB, 200,000 times a step, and each handover between virtual cores wakes a thread. The TLS threads were chosen on two cores.

## The interpreter lock

The suspicion was right. During a flow, the verifier received a constant 0.11 GB/s, or 7,000 records a second, while each replayed node
used under a fifth of a core. With one thread for each connection, each record hands the lock to another core.

A throwaway server echoed frames of 1.5 MB over 30 connections to three processes, while a task computed for 1 ms after each sleep of 4 ms.
Each row is one run of 2 s on 14 Zen 5 cores that other jobs also used. GB/s counts both directions.

| Option | GB/s | Process, s/GB | The task's period, ms |
|---|--:|--:|--:|
| Threads with `SSLSocket` | 0.37 | 4.0 | 12 |
| With `sys.setswitchinterval(0.0002)` | 0.37 | 3.8 | 116 |
| With CUBIC in place of BBR | 0.33 | 3.8 | 14 |
| With a wake-up that keeps the lock | 0.32 | 4.2 | 10 |
| With one reading thread at a time | 0.54 | 1.9 | 7 |
| uvloop's TLS | 0.92 | 1.0 | 191 |
| A C loop around `SSL_read` | 0.75 | 1.7 | 94 |
| A C loop around `SSL_read`, `SSL_write` and `poll` | 0.99 | 1.7 | 76 |
| **The same, with a wake-up that keeps the lock** | 1.05 | 1.6 | 28 |

**Wrong guess:** that handovers wait for the switch interval. A shorter one changes nothing, so the cost is in the number of handovers.
`ssl.MemoryBIO` was not measured: it also releases the lock for each record.

`transport/tls_kernel.py` is the last row in numba. It needs the `SSL *`, since `ssl` has no call that reads
several records. Other platforms use the event loop's TLS.

The benchmark, with the options above. The Zen 5 runs shared 14 cores with the replayed nodes, and other jobs ran during a part of the first three.
Old and new did not alternate, and the old Zen 3 row is the earlier run, on another machine of that model.

| Cores | Transport | Steps after the first, s | Median, s | CPU, s | Event loop, s | GB a step |
|---|---|---|--:|--:|--:|--:|
| Zen 5 | `SSLSocket` | 25.6, 17.0, 21.4 | 21.4 | 83 | 6.0 | 8.2 |
| Zen 5 | uvloop | 15.5, 16.7, 17.2 | 16.7 | 65 | 12.0 | 7.5 |
| Zen 5 | The C prototype | 9.3, 9.8, 11.4 | 9.8 | 59 | 4.6 | 3.3 |
| Zen 5 | The kernel | 8.1, 8.7, 10.6 | 8.7 | 68 | 2.8 | 6.5 |
| Zen 5 | The kernel, `--steps 10` | 7.0 to 8.5 | 8.0 | 60 | 2.3 | 6.9 |
| Zen 3 | `SSLSocket` | 49.4, 33.8, 27.8 | 33.8 | 169 | 13.1 | 8.2 |
| Zen 3 | The kernel, `--steps 6` | 14.7, 28.4, 26.7, 21.3, 20.9 | 21.3 | 163 | 4.5 | 7.5 |
| Zen 3 | The same | 14.4, 12.6, 14.9, 15.9, 21.3 | 14.9 | 142 | 3.8 | 7.0 |
| Zen 3 | The same | 14.1, 15.7, 17.8, 18.7, 18.3 | 17.8 | 151 | 4.0 | 7.0 |

- The flows run ahead during the first step, so the next ones can move fewer bytes, as the prototype's did. The longer runs are more reliable.
- The old runs sent more, too: on Zen 5 they audited about 1,216 microbatches a step, and all others 1,024.
  The Zen 3 runs with the kernel had 28 or 29 contributors, not 30. We did not find the cause of either.
- In the slowest Zen 3 run with the kernel, the virtual cores waited 253 s for the host's, against 41 and 54 s in the others.
- On Zen 3, the sum and the optimizer now take 11 to 14 s of a step, and the store 3 s. They run in sequence, so the transport cannot reach the target alone.
- On Zen 5, they take 4.9 s and the store 1.8 s.
- `stagewise plan` still assumes the earlier 0.3 GB/s. These runs averaged 0.3 to 0.4 GB/s on Zen 3 and 0.9 on Zen 5, which are lower bounds.
- Untried: threads that parse frame headers, and processes of their own for the copies of logs and for uploads.

## Changes

| Change | Gain by itself |
|---|---|
| [Large files bypass the page cache](direct-io.md). | 2.3 CPU seconds for each GB written, in this virtual machine |
| Uploads are summed in the layout of their codes, transposed once, and without reference counts. Tiles of zeros are skipped. | 5.15 to 3.85 s for 30 uploads of one layer, on one core |
| The trellis decoder has constants for `int1` and `int1.25`. | 3.85 to 3.65 s, which is within the noise |
| Without AVX-512, butterflies and table look-ups use 8 lanes. Sixteen had spilled, and the look-up was scalar. | 12.2 to 5.3 s, with AVX2 code on Zen 5 |
| One kernel call orthogonalizes a matrix on several threads. Before, 14,000 tasks a step each took the interpreter lock. | Muon's wall time under load on four cores: 15.1 to 7.4 s, at 21 to 22 core-seconds. One run each, of a first and a last stage. |
| `map_row_ranges` counted only its first array, the blocks' mask, so most of the optimizer ran on one thread below 268 million parameters. | The moments of one layer on four cores: 0.19 to 0.09 s |
| A missing buffer released all spare ones up to 8 times its size, so sizes that alternate released each other in every step. The pool may now exceed its peak use by a sixteenth. | Not measured by itself. It can add 1.5 GB to the peak. |
| The log is assembled around its gradient. | A copy and a buffer of 570 MB, by calculation |
| A new state takes its page faults on all threads. | Not measured |

Before these changes, the same stage and processor model took 31.6 s and 180 core-seconds in the one step that we recorded, with `int8` hand-offs.
So **the step did not become shorter**. The peak memory was 30.7 GB before and 31.1 GB after, both within five steps.
The retained deltas add up to 2.1 GB in the first 60 steps, so a long run probably exceeds 32 GB.

## What failed

- **Wrong guess:** that the optimizer's sequence of parts limited the step. We optimized it for an hour on four saturated cores, where any stall looks like a wait for a core.
- The event loop spent 53% of its samples in the call that wakes a TLS thread, which releases the lock. With a call that keeps it,
  steps took the times above. With at most three reading threads as well, they took 39.4, 36.7, 33.1 and 34.4 s. Both are reverted.
- The failover benchmark ran twice without a result: one run was too slow for its time limit, and in the other the replayed uploads had
  infinite components. The slowdowns by snapshots, joins and backups were not measured.

## Not built

- An overlap of the sum, Muon and the store matrix by matrix. The first two already fill the cores, and a log's name is its hash.
- Fused element-wise passes would save 10 of 32 passes, about 0.2 s. Butterflies in int16 would nearly halve the sum, but are too coarse for `int8` uploads.
- Muon on a GPU would save at most 6 of the 34 s.
