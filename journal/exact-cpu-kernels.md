# CPU kernels of the exact arithmetic

In plain PyTorch, a prototype of the [exact arithmetic](exact-arithmetic.md) took 2.8 times as long as
float32 on a 7B stage. The goal was the same bits in at most 1.3 times the time of 0.5.0's
[float32 kernels](cpu-kernels.md). The current figures are in [the manual](../docs/arithmetic.md#cpus).

All figures are from a virtual Zen 5 machine with a load average of up to 33 on 32 cores. **Other jobs
changed the speed of a core by up to a factor of two within seconds.** Single kernels were compared by
their fastest repetition. With one process after the other, the ratio of two versions varied from 0.8
to 1.8, so the benchmark keeps both running and alternates rounds of 50 ms.

## Design

| Question | Choice | Rejected, without building it |
|---|---|---|
| Product | int16 pairs: `vpdpwssd`, `vpmaddwd`, or ARM's `smlal` | int8 limbs need four products at twice the rate, and AVX2's instruction saturates. |
| Layout | One for both operands: 16 rows in the lanes, and a vector for each two terms | Plain rows on the left need a second quantizer, with horizontal reductions. |
| Peaks and sums of rows | Transpose 16 rows, then reduce down the lanes | A horizontal reduction for each row, whose latency exceeds a row of 16 or 64 values |
| Sums beyond int32 | Two int32 parts of 24 bits. Both are exact in float32, so their sum is rounded once. | AVX2 cannot convert int64 to float32. |
| Weights | The levels in both layouts: 4 bytes a parameter | Transposing for each backward product would halve that. We estimated 2% more time at 512 rows and 12% at 32. It is the next step if 7B workers on CPUs lack memory. |
| Views in kernels | Four integers | numba's slices count references, and each array layout compiles a function again. |
| VNNI | Inline assembly | LLVM can split the intrinsic into a multiplication and an addition, depending on the processor. |

## Roofline

A loop of only the multiply instruction reached 440 billion operations a second on one core with
AVX-512 VNNI, and 190 with AVX2. These are the rates of the gate and up projection, with the
quantization of the operands:

| | Forward | Backward | Weight gradient |
|---|--:|--:|--:|
| `tiny`, 8 microbatches, AVX-512 VNNI | 317 | 221 | 190 |
| `home`, 8 microbatches, AVX-512 VNNI | 423 | 347 | 325 |
| The same, AVX-VNNI | 195 | 174 | 172 |
| The same, AVX2 | 183 | 162 | 147 |
| `7b`, AVX-512 VNNI | 390 | 365 | 354 |
| `7b`, AVX2 | 170 | 143 | 146 |

`tiny` is no faster than in float32. A quantized value takes part in as few as 16 or 64 products there,
and quantizing takes 3 ns a vector, about three times what its 14 instructions need. Attention, which
quantizes every tile, takes 42 of a microbatch's 165 µs. Single microbatches take about twice as long as
batched ones, because of the interpreter.

## Each change

| Change | Before | After |
|---|--:|--:|
| Compile a helper once, not for each constant argument; no C wrappers | 15.8 s of compilation | 11.6 s |
| Mark functions `optsize`. numba optimizes a callee again in each caller, and one loop was unrolled 32 times. No kernel was measurably slower. | 10.4 s | 8.4 s |
| Visit a short product's output in row order, and prefetch it and the quantizers' inputs: a weight gradient of 1,376 x 256 with cold caches, two runs | 188, 192 µs | 85, 119 µs |
| The same prefetch, for the preparation of that matrix | 366, 292 µs | 193, 212 µs |
| Split SwiGLU into loops with short dependency chains: forward and backward on `home` | 28.5 µs | 17.1 µs |
| Prefetch the left operand: 7B forward, backward and weight gradient, relative to a product in the cache | 0.93, 0.80, 0.77 | 0.96, 0.95, 0.87 |
| Quantize and multiply a small product in one call: the passes of one `tiny` microbatch. It adds 0.9 s of compilation. | 1 | 0.89, 0.91 |
| Do not align arrays under 128 KiB: the same passes | 480 µs | 462 µs |
| Load a pair as two int16 values on ARM: vector operations in the inner loop, not timed | 52 | 32 |
| Unroll AVX2's tile four times, for processors that decode four instructions a cycle. We had none. | 1 | 0.98, 0.99 |
| Transpose in 8 x 8 blocks without AVX-512. The 16 x 16 block had 178 moves where 64 suffice. | | Within the noise |

Before the single call, the last `tiny` stage missed the goal on single microbatches, with medians from
1.28 to 2.05. Since then they were 1.16 to 1.21, and the worst single round of any `tiny` case 1.74.
A worker that prepares the weights for only one `tiny` microbatch still takes 1.3 to 2.0 times as long
as 0.5.0, and for 8 microbatches up to 1.44 times, at the last stage.

## Failures

| Attempt | Result |
|---|---|
| Align every array, in NumPy or in numba | 1.07 and 0.78 µs against 0.31 for `np.empty`, and 6% of the workers' samples in a `home` cluster. Small kernels gain less than that. |
| Allocate scratch memory with an intrinsic | Saved about 1 s of compilation, but needed more of numba's internals. Removed. |
| Blocks of 128 x 128, 128 x 256 or 256 x 256, not 256 x 128 | Within 3%, except that the largest gains 7% on the weight gradient. It needs an L2 cache of 1 MB. |

In that cluster, of 3 stages with 7 workers each, compiled kernels were 31% of all nodes' samples and the
interpreter 33%. Kernels were 53% of the workers' samples. After the allocations, the largest other
items were zeroing the weight gradient (5%) and hashing the weights (2.5%).

## Checks

- Each operation equalled the reference on 1,000 seeded cases with AVX-512 VNNI, and on 1,000 others with
  AVX2. On numba 0.61.0 it did on 30.
- The conformance test passes on a Neoverse N1 under QEMU. The test suite runs it for AVX2 and for portable
  code, and its products for SSE2, AVX-VNNI and AVX-512 without VNNI.
- Valgrind found no invalid access by the AVX2 kernels on nine odd shapes, before the last changes to
  the tile and the transposition. It cannot see the up to 64 bytes that alignment leaves around an array.
