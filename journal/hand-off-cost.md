# The CPU cost of a hand-off

## Problem

In 0.2.0, `tiny` reached 3.9 times hivemind against a target of 4, and the chain at real size moved 9.3
microbatches a second against 30. The goal was 10% on `tiny`, and as much as possible on the chain,
with the same verdicts. **The chain gained about 10%, and `tiny` did not gain measurably.**

"Zen 3" is 16 virtual cores of an otherwise idle machine with AVX2. "Zen 5" is a shared machine, on
which the same kernel varies by up to 1.8 times from minute to minute. "Zen 5, AVX2" is that machine
with `NUMBA_CPU_NAME=znver3`.

## The chain

Milliseconds for each stage and microbatch with `int8` on Zen 3, by `perf`, on the final code. This run
moved 13.5 microbatches a second. The same code took up to 96 ms in other runs on the same machine.

| | Verifier | Worker | Floor for both |
|---|--:|--:|--:|
| Matrix products | 9.9 | | 5.2: 4 x 134M multiplications at 32 a cycle and 3.2 GHz |
| Other kernels: decoding, encoding, count sketches | 8.0 | 5.7 | About 4: one pass over each tensor |
| AES | 6.4 | 3.0 | 8.6: 12 x 2.2 MB at 3.1 GB/s |
| Linux | 6.9 | 3.0 | 10.5: six transfers without TLS, in a loop |
| Copies and allocation | 7.0 | 3.9 | 0 |
| Interpreter | 4.2 | 1.9 | 0 |
| Digests | 3.1 | | 3.1 |
| The benchmark's own arithmetic | | 1.5 | 1.5 |
| Total, with the rest | 47.6 | 19.9 | About 33 |

The floor is an estimate, for a middle stage. It equals the 33 ms that 30 microbatches a second allow,
so that target needs every copy and all interpreter time removed. No single item is above 15%. With the
`ssl` module, a transfer takes 4.5 ms in a bare loop on Zen 3, so the six transfers take 27 ms.

### Each change

Milliseconds for one tensor of 512 x 4,096 values that is not in the cache, as medians of 24. Before
and after are separate runs, so a difference below 30% is weak evidence.

| Change | Processor | Before | After |
|---|---|--:|--:|
| Project `int8` levels with int16 products | Zen 5, AVX2 | 5.6 | 3.6 |
| Read an outlier's row of the matrix as 64 bytes, not 64 floats | Zen 5, AVX2 | 3.6 | 2.1 to 3.4 |
| Both, against the float32 product of the same run | Zen 3 | 3.5 | 2.5 |
| Project floats in blocks of 256 channels, from packed panels | Zen 5, AVX2 | 5.7 | 3.4 to 4.5 |
| Encode in two passes, and prefetch the blocks that may have an outlier | Zen 5, AVX2 | 5.0 | 1.5 to 2.9 |
| Decode with explicit vectors into aligned tiles: one count sketch | Zen 5, AVX2 | 0.93 | 0.55 to 0.71 |
| The same: the mean update of a pair | Zen 5, AVX2 | 1.5 | 1.0 to 1.2 |
| The worker tests the payload for finite values, not the tensor: in the chain's profile | Zen 5 | 0.6 | Under 0.05 |

The first encoder run had glibc's default thresholds and the others had the launcher's, so a part of
that row may be page faults. In the chain's profile, the encoder's kernels fell only from 4.9 to 4.2 ms,
on different machines. Prefetching the next tile of a payload had no effect that could be measured.

Together, in the chain with `int8`:

| Machine | Microbatches a second | Verifier, ms | Worker, ms |
|---|--:|--:|--:|
| Zen 3, one pair; the host delayed the first run | 8.4 to 10.9 | 74 to 59 | 34 to 25 |
| 8 stages on 8 Zen 5 cores, medians of three pairs | 11.4 to 12.7 | 53 to 47 | 22 to 19 |

- **The integer product** was [rejected earlier](inspection-kernels.md) as an x86-only path. The
  gradient codec has since added a portable int16 product, so it now needs 40 lines. The projection is
  a matrix of odd integers times a 64 x 64 factor. A block of 64 levels times those integers is exact
  in 32 bits, and the block's scale is applied to the 64 sums. Outliers are added separately.
- **I expected twice the speed, and got 1.4 times.** The product alone takes 1.55 ms. The rest is
  widening the levels, the scales, the outliers and the factor. Byte products would double the rate
  again, but with AVX2 they saturate at 16 bits, which 8-bit entries exceed.
- **The blocked float product gained nothing on Zen 3.** 512 bfloat16 checks took 1.50 to 1.64 s
  before and 1.48 to 1.75 s after. Two microbenchmarks ran beside the second. It was kept for the Zen 5 figure.

### Equivalence

0.2.0 and the new code ran the same inputs.

- 2,000 random tensors, with ties, zeros, NaN, infinity and factors from 1e-44 to 1e34, encode to the
  same bytes in all three codecs. Those and random payloads decode to the same values.
- A real middle stage at widths 64, 256 and 576 was inspected for six attempts with each codec. The
  last attempt had ten kinds of corrupt result. All flags and violations are equal. Features differ by
  at most 9e-6, and not at all at width 64.
- A worker now also declines a finite float32 result that rounds to infinity in bfloat16.

### Transport: nothing gained

CPU ms to send and to receive 2.2 MB in a loop of blocking calls, on Zen 5 at a high load:

| | Sender | Receiver |
|---|--:|--:|
| TCP without TLS | 1.5 | 1.4 |
| **`ssl.MemoryBIO` in slices of 256 KiB**, as in the event loop | 2.8 | 3.4 |
| The same in slices of 64 KiB | 3.1 | 3.6 |
| `ssl.SSLSocket` with `TCP_CORK`, which copies less but makes system calls for each record | 2.9 | 3.3 |

- **Ciphers.** Python's `ssl` cannot select a TLS 1.3 cipher. AES-128 was 13% faster than AES-256 in
  `cryptography`, which is 2% of the chain, and no faster in `openssl speed`.
- **Kernel TLS** is not built into these machines' kernel, and the event loop's TLS cannot use it.
- **Slices and zeroing.** In a chain of 6 stages whose variant changed at every step, the median flow of
  17 steps took 1.42 s. Frames that are not zeroed gave 1.41 s, and slices of 64 KiB, 128 KiB and 1 MiB
  gave 1.42, 1.33 and 1.40 s. The lower quartiles are in a different order, so this is noise.
- **Payloads as views of the frame** would remove one of seven copies. `decode_message` is 1.3% of the
  samples, so it was not built.

## `tiny`

Milliseconds for each stage and microbatch on Zen 3, by `perf`, after the first two changes below:

| | Verifier | Worker |
|---|--:|--:|
| Matrix products | 0.12 | 0.36 |
| Other kernels | 0.04 | 0.15 |
| Interpreter and NumPy | 0.26 | 0.12 |
| Copies and allocation | 0.11 | 0.06 |
| Linux | 0.08 | 0.03 |
| AES | 0.07 | 0.03 |
| Digests | 0.03 | |
| Total, with the rest | 0.77 | 0.79 |

| Change | Its own gain |
|---|---|
| One kernel call measures a batch; `float32` payloads are viewed, not decoded; two tasks of 8 are no longer inspected as 12 and 4 | With the next row, 2% in the median of three pairs of 8 stages on Zen 5: within the noise |
| The worker joins `float32` payloads with one copy, and makes fewer PyTorch calls | |
| With AVX2, product tiles of 6 rows, not 4 | 84 to 97 GFLOP/s on Zen 5, AVX2. 7% if the core is contended. **None in the workers' CPU time on Zen 3.** |
| With AVX-512, a whole tile is stored from registers | 171 to 198 GFLOP/s at depth 64, and none at depth 512 |
| Inspection batches of 32, not 16 | 2.5% less CPU time in the verifiers |

Three rounds of 20 steps on Zen 3. All rows but the first have the changes above.

| Task, inspection batch | Microbatches a second | Core-seconds a step: verifiers, workers |
|---|--:|--:|
| Before: 8, 12 | 537, 542, 525 | 3.04, 3.10 |
| 8, 16 | 553, 542, 506 | 2.96, 3.11 |
| **8, 32** | 559, 535, 530 | 2.92, 3.20 |
| 8, 64 | 568, 540, 537 | 2.85, 3.13 |
| 12, 24 | 564, 529, 524 | 2.78, 3.12 |
| 16, 32 | 517, 470, 518 | 2.63, 2.83 |

On an earlier machine, one run of the chosen sizes gave 611, between runs of 550 and 594 with other
sizes. These repetitions did not confirm it.

**Less CPU time does not give more goodput here.** Tasks of 16 save 11% and are slower. A step has two
bounds that are close to each other: 0.38 s of work for each core, and a path through the pipeline's
fill, the last stage and the drain. The last stage has a third more arithmetic than the others. Larger
tasks lower the first bound and raise the second.

### Failures

To share the noise, a cluster of 6 stages and 96 microbatches on 6 Zen 5 cores changed its schedule at
every step. Medians of 49 steps:

| Schedule | Step, ms |
|---|--:|
| Default | 115 |
| Tasks of 4 or 6 | 116, 114 |
| Tasks of 2, 2 and 4 at the start and at the end, and no merging | 126 |
| The last stage merges up to 16 | 118 |
| Inspection batches of 8 | 119 |
| The early weight gradient starts after 64 microbatches, or never | 118, 125 |

| Attempt | Result |
|---|---|
| Block the executor's products by rows and depth, and prefetch the next block | Five variants were within 2% of the unblocked code on Zen 3, and up to 50% slower on Zen 5. I had suspected strided stores to cold memory. |
| Tiles of 12 rows with AVX-512 | Up to 7% faster for 512 rows, and 7% slower for the 32 rows of `home`. |
| Constant bounds in numba for the store of a whole tile | No gain: the tuple still went through the stack. It needed an intrinsic. |
| Unmasked loads in the rotary embedding | 41 µs either way. The whole rotation is 2 µs of them. |

With 30 workers a stage, about a fifth of a verifier's time goes to the 30 uploads and deltas, and a
quarter to sending 450 small messages. Nothing was changed for that case.

## Result

Medians and ranges of three runs on Zen 3. The columns are from different machines of that type, and
`7c7b285` includes all other work since 0.2.0, such as the faster upload checks.

| | 0.2.0 | `7c7b285` |
|---|--:|--:|
| `tiny`, one worker a stage | 548 (474 to 557) | 557 (520 to 559) |
| Its ratio to hivemind on the same machine | 3.9 | 3.85 |
| `tiny`, 30 workers a stage | 256 (248 to 281) | 287 (266 to 302) |
| Cost of verification on `tiny` | 16% (6 to 32) | 18% (15 to 18) |
| The chain, `int8` | 9.3 (8.4 to 9.4) | 10.0 (9.6 to 12.5) |
| hivemind on that shape | Not measured | 2.5 (2.2 to 2.6) |
| 512 checks on 4 cores, `int8` | 1.6 to 2.4 s | 1.13 to 1.27 s |
| The same, `bfloat16` | 1.6 to 2.4 s | 1.36 to 1.57 s |

Most of the last row's gain is the machine: the old kernels took 1.50 to 1.64 s on a quiet one.
