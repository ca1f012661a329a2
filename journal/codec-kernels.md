# Kernels for the codecs, the optimizer and the sum of the uploads

## Problem

`home` on one 32-core machine was bound by the processor, and 30 uploads of a real stage took 25 s to
check, sum, optimize and store, against a target of 5 s.

Unless stated, figures are from a shared 32-vCPU Zen 5 VM with a load average of 20 to 45. The same
kernel varies there by a factor of 1.5 from minute to minute, so only adjacent runs compare.

## Where a `home` step went

A cut of 3 stages with 30 workers each, on 6 cores. Thread CPU time around each function, in
milliseconds for each stage and step. Single runs of 18 steps.

| Work | 0.1.0 | Now |
|---|--:|--:|
| Executor: forward, backward, weight gradient | 1,280 | 860 |
| Gradient encoding | 175 | 110 |
| Replica: apply, hash and load | 145 | 115 |
| Hand-off codec on workers | 135 | 70 |
| Upload decoding, checks and sum | 365 | 250 |
| Hand-off inspection | 160 | 85 |
| Optimizer | 15 | 15 |
| The rest: messages, TLS, link emulation, and now the residual coding | 945 | 995 |
| **Total** | **3,220** | **2,500** |

The goal was a factor of 2, and this is 1.3. The second column also includes the executor's and the
inspection's own kernels, and the second opinions. Most operations take 1.5 to 2 times as long in
the cluster as in a loop, and what remains is spread widely.

The first guess was that the codecs and the replica delta on 480 workers dominated. They were 15%.
The executor was 40%, because a call has 1.3 microbatches on average and always finds cold caches.

The whole preset with 48 attackers on 32 Zen 3 vCPUs, which have no bfloat16 instructions: three
alternating runs of 11 steps, `7e82538` against `98db8be`. The median step went from 4.35 to 4.52 s
to 3.18 to 3.55 s, and the CPU time of a run from 1,420 s to 1,020 s. That includes the new scheduler.

## The gradient codec

The rotation is 128 multiply-adds for each value, and the old code made about ten torch calls around
it for each chunk.

| Option | Verdict |
|---|---|
| **The same dense rotation in int16, inside one kernel** | Chosen. 64 multiply-adds a cycle with VNNI, 32 with AVX2. The format and the noise are unchanged, and one path serves all bit counts and CPUs. |
| The same in float32 | Half the rate. Not built. |
| An int8 product, as in 0.1.0 | Twice the rate, but only with VNNI, not for `int8` uploads and not for the encoder. A second path for about 20% of a check. Not built. |
| Three rounds of a Walsh-Hadamard transform | Estimated 3 times faster. It needs a power-of-two block, and a new calibration of the checksum's noise model. Not built; the next option. |

One `home` stage, in milliseconds, adjacent runs:

| Operation | 0.1.0 | Kernels |
|---|--:|--:|
| Encode `int1` / `int4` | 7.3 / 8.1 | 3.3 / 3.4 |
| Decode `int1` / `int4` | 3.1 / 3.3 | 1.9 / 2.0 |
| Encode / apply a replica delta | 2.0 / 1.2 | 1.0 / 0.6 |
| Optimizer, delta, hashes and log | 13.8 | 8.9 |

The relative errors of all five codecs agree with 0.1.0 within 0.0004.

The first version of the optimizer was slower than NumPy. What the assembly showed:

- LLVM does not vectorize a loop over seven arrays, because it would need too many overlap checks.
  Three loops over a tile of 1,024 values are vectorized.
- numba widens every integer to 64 bits, and LLVM did not narrow the variable shifts again. Packing
  now works on int64 words, eight codes at a time.
- A loop with `np.rint` under `fastmath` stayed scalar, with a division for each value. The
  reduction that needs `fastmath` is now a separate function, and the rounding is `floor(x + 0.5)`.

Replay is unchanged. On a million values from 1e-46 to 1e15, the optimizer and the delta give the bits
of 0.1.0 when compiled for Zen 5, for AVX2 and for generic x86-64.

## bfloat16 products

The CPU executor converted bfloat16 weights to float32 in every call. `vdpbf16ps` multiplies pairs,
and a pair can be moved as one 32-bit element, so the existing tiles and transpositions serve
unchanged. With cold caches, the three passes of 12 single microbatches took 21 ms in place of 33 to
42. In the cluster the executor went from 1,090 to 760 ms for each stage and step.

## Uploads at real size

`python benchmarks/real_size/wire.py weights`, on 6 cores, with the one-pass checksum. Each row adds one change.

| Change | Check and sum | Optimize |
|---|--:|--:|
| Decode, check and add tiles of 128K values | 17 to 20 s | 5.0 to 5.6 s |
| Tiles of 1M values | 9.6 to 10.5 s | |
| Arrays reused from step to step | | 0.5 s |

- Tiles that fit in the L2 cache were the wrong guess. Four calls for each tile put 29% of the CPU
  time into waking threads that waited for the interpreter lock. In isolation, a tile of 1M values is
  within 10% of one of 128K. On an 8-core VM, 256K took 14 s and 1M took 11 s.
- The optimizer's 27 CPU seconds were page faults: this VM returns freed memory to its host. With
  reuse it takes 2.5. The first step still pays them. On a VM that keeps its memory, the first step
  takes 0.63 s and the second 0.49 s.
- With a thread pool for each operation, two uploads kept 8.5 of 16 cores busy. The suspected cause
  was that the locks on the sum's ranges kept them in step, so that their single-threaded statistics
  coincided. All operations now share one queue, and three uploads are in progress.
- One kernel call for all loops over a tile halves the lock acquisitions. On 8 cores that took tiles
  of 256K from 14 s to 11 s, and did not change tiles of 1M. It was kept for machines with more cores.
- No gain, and not kept: aligning the buffers to cache lines, and hoisting the block's noise out of
  the loop over a row.

In isolation a value costs 2.1 ns: 1.0 to decode, 0.25 to add, and 0.85 for the checks. With all
vCPUs busy it costs two to three times that.

On 16 vCPUs of an otherwise idle EPYC without bfloat16 instructions, three alternating runs of two
steps each, before the shared queue:

| Version | Check and sum | Optimize | Store | Total | Peak |
|---|--:|--:|--:|--:|--:|
| 0.1.0 | 23.8 to 27.4 s | 2.3 to 5.6 s | 0.7 to 1.0 s | 26.9 to 34.0 s | 23.6 GB |
| Kernels | 9.7 to 10.4 s | 0.5 to 0.6 s | 0.7 to 1.0 s | 11.0 to 11.9 s | 22.5 GB |

With the shared queue and the single kernel call, on 16 Zen 3 vCPUs, 14 are busy in place of 8.5. Check
and sum take 5.8 and 6.6 s, and the total is 7.0 and 7.9 s. When the uploads arrive from 4 s to 8 s,
4.3 and 3.3 s remain after the last one. The [upload scan](upload-scan.md) replaced these tiles.

## Compilation

Kernels with signatures compile at import. The executor's compile at their first call, which
`model/warm_up.py` makes before a worker serves or the launcher forks. A hook on numba's dispatcher
showed workers compiling on their event loops, because second opinions use both precisions and the
warm-up had run only the worker's own.

All kernels together take 23 to 30 s once, and 0.6 s from the cache. Lower optimization levels saved
10% at most, and omitting the C wrappers 2%. The demo's run on 2 cores took 99 s with 0.1.0, 109 s with
an empty cache and 79 s afterwards, in single runs.

## Memory

A `home` worker had 59 MiB with ample memory, against 61 in 0.1.0. Taking its bfloat16 weights and its
gradient from NumPy's allocator gave 53 MiB. Encoding the gradient matrix by matrix would save up to
6 MiB more, and was not built.
