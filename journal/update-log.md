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
| The float32 gradient | 4, or 8 with Muon's direction | Used when `weight_gradient` is `float32`. |
| The gradient rounded to bfloat16 before use, and the replica delta | 2.13 | Format 1. Muon's direction would have doubled it. |
| **8 bits of gradient, or 4 bits each of gradient and Muon's direction, and the replica delta** | 1.20 | Format 2: 484 MB for a 7B stage, down from 860 MB. |

The step applies the decoded values. A block of 64 shares one bound. The gradient is rounded
stochastically, since rounding to nearest would freeze the weights beside an outlier. In the
[small model](stale-gradients.md#method), a float32 log changed the final loss from 1.258 to 1.256 with
uploads of `int1` or finer, from 1.248 to 1.246 with `int2`, and from 1.229 to 1.218 with exact uploads.
With `int2` at step 300, the mean of two seeds was 1.416, 1.415, 1.410 and 1.412 for 4 + 4, 5 + 3, 8 + 4
and 8 + 8 bits. A replay takes 0.3 s at 7B on 8 cores.

On a running cluster, the full state in every step [takes 0.6 s more](rejected-designs.md) than the log.

## Exact replay

- The optimizer is a numba kernel without `fastmath`, with the bits of 0.1.0's NumPy calls. Torch's `addcdiv`, `lerp` and fused AdamW
  may contract to fused multiply-adds, and its `sqrt` may call a vector library that does not promise
  correct rounding.
- Muon's matrix products depend on the processor, so the log stores their quantized result.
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
