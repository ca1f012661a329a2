# Muon on a verifier

The polynomials below were replaced by [one rational function](rational-muon.md).

## Problem

AdamW loses more to [stale gradients](../docs/training.md#stale-gradients) than Muon, and learns more slowly. Muon's
five Newton-Schulz iterations cost 10.4 GFLOP for a `home` stage and 43 TFLOP for a 7B stage, on the
critical path of each commit. A verifier must work without a GPU.

## Cost of five iterations

`benchmarks/kernels/optimizer_step.py`, on virtual AMD Zen 5 cores. A step includes the replica delta, both
hashes and the log. One such core multiplies bfloat16 matrices at 230 to 290 GFLOP/s.

| Stage | Cores | AdamW | Muon | Muon's products at 260 GFLOP/s a core |
|---|--:|--:|--:|--:|
| `tiny`, float32 | 1 | 0.3 ms | 2.7 ms | |
| `home` | 1 | 5 ms | 37 ms | 40 ms |
| `7b`, two machines | 8 | 0.4 and 0.5 s | 16 and 23 s | 16 s |
| `7b`, load average 45 on 32 cores | 16 | 0.6 s | 28 to 34 s | 8 s |

## Options for five iterations in bfloat16 (`73e7016`)

- **One batch for each shape.** Tall matrices are transposed, so a stage has two batches and 30 matrix
  products, where a loop over matrices has 210. Each torch call must regain the interpreter lock.
- **Tiles of 512 on the task threads**, for large stages. One task for each matrix would leave 16 cores
  waiting for the 4.4 TFLOP of an MLP matrix. Tiles also skip the lower half of both symmetric
  products, which leaves 32 of the 43 TFLOP. Tiles of 1,024, contiguous copies of a panel and whole
  row panels all ran within 12% of the same rate.
- **Transposition in panels** of 512 columns: 139 ms for an MLP matrix, against 406 ms at once.
- **Fewer iterations.** At hidden size 128, 5, 4 and 3 iterations gave losses of 1.270, 1.275 and 1.267.
  Normalized singular values shrink with the width, so this says little about 7B.
- **Exact integer products**, which a replay could repeat, were not built: a takeover would run up to
  32 orthogonalizations. The [log stores the result](update-log.md) instead.

## Fewer products

A loop of `vdpbf16ps` alone reaches 340 to 380 GFLOP/s on one virtual Zen 5 core, and 167 each on 16
cores of a busy machine. PyTorch's kernel is already there, so only less arithmetic helps.

The unit is 4,096³ operations: one symmetric product. An odd polynomial of an `n` x `a * n` matrix
costs `3a` for the Gram matrix and the last product, and 1 for each squaring in between. Each squaring
doubles the degree, and the gain for small singular values is about 0.8 times the degree. Few
polynomials of a high degree are therefore cheapest. *Range* is the smallest normalized singular value
that ends above 0.65.

| Scheme | Units for a stage | Range | Outcome |
|---|--:|--:|---|
| Five Newton-Schulz iterations | 432 | 0.0014 | |
| The same on the MLP's Gram matrices, with one restart | 341 | 0.0014 | Counted, not built. Square matrices gain nothing. |
| Three of degree 9 | 301 | 0.0017 | Unstable in bfloat16. |
| Degrees 33 and 17 | 243 | 0.0020 | The least stable in bfloat16. Not tried in int16. |
| **Two of degree 17** | 229 | 0.0037 | Unstable in bfloat16, and stable in int16. |
| Two of degree 9 | 201 | 0.013 | Too little range: white noise is at 0.016. |

The coefficients come from SLSQP with 12 random starts, refined on 1,500 points. The second polynomial
minimizes `l` such that `[l, 1]` maps into [0.653, 1.197], which gives 0.0487. The first does the same
for the bounds `0.0487 + 0.03 x` and 0.94, and its domain is then widened by 1%. The matrix is divided
by the 4-norm of its singular values, which the Gram matrix supplies. That is up to 8 times smaller
than the Frobenius norm at this width, and recovers some of the range.

## Precision

**bfloat16 failed.** A polynomial of degree 17 multiplies a rounding error by about 14, and an input
slightly beyond the next one's domain gives a huge output. Among thousands of 16 x 16 matrices of
rank 2, the largest singular value of a result was above 600. Coefficients fitted to a worst-case scalar
model of every rounding did no better, since errors also mix the directions.

**int16** multiplies at the same rate. With each row scaled to a norm of 32,000, no sum can overflow
int32, and the result differs from float32 by 0.2 to 1%, where bfloat16 gave 4 to 5% at width 256. The log's
4 bits add about 11%. The kernel reaches 364 GOP/s on one core, or 164 with AVX2 only, which bfloat16
cannot use at all. A GPU uses float32. AMX is no longer used, and no such processor was available.

- The first version added the identity term to the operand. Its diagonal then took the whole row norm,
  and a sign matrix of rank 1 came out negated. The term is now added after the product.
- Entries that are exactly equal still round coherently: a matrix of ones plus a multiple of the
  identity gave singular values up to 1.84 at width 4,096. With 3% of noise, which is less than the
  log's rounding adds, the largest was 1.21. A different norm for each row gave 1.60, and was dropped.
- int8 would double the rate, but has 13 times the error. It was not built.

## Results

Singular values at width 4,096, for synthetic spectra with white noise. Both schemes' largest was 1.20.

| Input | Median and RMS, five iterations | Two polynomials | Cosine |
|---|--:|--:|--:|
| White noise | 0.85, 0.88 | 1.01, 0.99 | 0.96 |
| `1 / sqrt(i)` | 0.81, 0.83 | 0.86, 0.86 | 0.99 |
| `1 / i` with 30% of noise | 0.94, 0.92 | 0.82, 0.84 | 0.94 |
| The same, 4,096 x 11,008 | 1.11, 1.08 | 0.91, 0.91 | 0.97 |
| `1 / i` with 5% of noise | 0.36, 0.51 | 0.18, 0.33 | 0.94 |

The weakest directions get about half the gain. Its effect on the loss at 7B is unmeasured. At hidden
size 128 (`benchmarks/training/convergence.py`, 8 layers, 128 microbatches, 1,000 steps), seeds 0 and 1
gave 1.284 and 1.287 with five iterations, and 1.283 and 1.291 with the polynomials. Both comparisons
preceded the move of the identity term.

A `home` stage's orthogonalization went from 32 to 37 ms to 24 to 25 ms, on one core of a busy machine.

| Optimizer step of a 7B stage, 16 virtual cores | Five iterations | Two polynomials |
|---|--:|--:|
| Idle Zen 3, two alternating runs, five steps in all | 28.1 to 33.0 s | 8.8 to 10.2 s |
| Zen 5 at a load average of 33 to 50 on 32 cores | | 13.3 to 15.0 s |

Zen 3 has no bfloat16, so the arithmetic explains a factor of 1.9, and int16 against float32 the other
1.7. The 15.7 T operations run at 1.6 to 1.9 T a second there, and [C loops](upload-scan.md#roofline)
reached 1.3 to 1.7. Sixteen idle Zen 5 cores would take 3 to 6 s, but none were available. Nor was a GPU,
so that path has never run.
