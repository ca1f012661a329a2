# The update log

## Problem

Every committed step must be recoverable bit for bit, on a replacement verifier that may have
another CPU. A snapshot takes 16 bytes a parameter: 25 MB for a `home` stage and 6.5 GB at real
size, too much to write and replicate in each step.

## Options

| What a step stores | Bytes a parameter | Verdict |
|---|---|---|
| The full state | 16 | Kept for periodic snapshots. |
| The encoded uploads | about 4.6 for 17 workers | Larger, and decoding is a matrix product whose result depends on the kernel. |
| The float32 gradient | 4 | Used when `weight_gradient` is `float32`. |
| **The gradient rounded to bfloat16 before use, and the replica delta** | 2.13 | The rounding adds 0.2% of noise to a sum of uploads with up to 75% each. |

On a running cluster, the full state in every step [takes 0.6 s more](rejected-designs.md) than the log.

## Exact replay

- The optimizer is a numba kernel without `fastmath`, with the bits of 0.1.0's NumPy calls. Torch's `addcdiv`, `lerp` and fused AdamW
  may contract to fused multiply-adds, and its `sqrt` may call a vector library that does not promise
  correct rounding.
- The learning rate and the bias corrections need `cos` and `pow`, so the log stores their results.
  A replay therefore also survives a change of the run file.
- Encoding a replica delta takes a mean, whose summation order varies, so the log stores the delta.
  Applying it multiplies an 8-bit mantissa by a level of at most 3, which is exact, so a fused and an
  unfused multiply-add agree.
- The log stores the resulting hashes, so a replay that differs is an error and never a silent one.

A test replays in a process with the optional vector instructions of NumPy, torch and numba disabled.
No second CPU architecture was available.

## Failures

A replica on the bfloat16 grid would halve the full download. It was rejected by analysis: a 1-bit
delta has one scale for 256 weights, and a weight whose grid spacing exceeds twice that scale would
never move. The large weights of pretrained models are in that case.
