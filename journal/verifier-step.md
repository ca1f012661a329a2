# A 7B verifier's step on 16 cores

The target is 5 s with AVX-512, and 10 s with AVX2. It is **missed**: a last stage took 34 s on 16 virtual Zen 3 cores.
The sum and the optimizer are 10 s of that, and the transport limits the rest. No machine with 16 free AVX-512 cores was available.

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
Next to try, in this order: uvloop's TLS on 16 cores; a native loop around `SSL_read`; processes of their own for the copies of logs and for uploads.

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
