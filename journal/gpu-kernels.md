# Exact kernels for GPUs

## Problem

The reference back end runs on a GPU, but a product there is four float32 products and several int64 passes for each
512 terms, and attention is thousands of small launches. The targets for a 7B stage are at most float32's time, at most
three times bfloat16's, and the processor's bits.

No GPU was available, so every figure here is a compiler's report, a count or a calculation, and says which.

## Roofline

One microbatch of a middle stage is 1.24 TFLOP, or 5.0 int8 TOP. Calculated from data sheets, for the products alone:

| Milliseconds | float32 | bfloat16 | Four int8 products |
|---|--:|--:|--:|
| RTX 3060 | 98 | 50 | 49 |
| RTX 4090 | 15 | 7.5 | 7.5 |
| H200 | 19 | 1.3 | 2.5 |

## Decisions

**Triton, not CUDA C++.** PyTorch installs it, and it has an interpreter and a compiler that need no GPU.

**Three int32 accumulators, and no int64.** The first kernel combined them in int64. With 64 results for each thread,
`ptxas` spilled 576 to 792 bytes. A sum has at most 38 bits, so its upper 22 and lower 16 bits are both exact in float32,
and their float sum is the one rounding that the definition asks for. The same tile then spills nothing without a residual,
and 280 bytes with one. The tile for GeForce cards takes 176 registers and 72 KiB of shared memory.

**No Karatsuba.** Three products need the sum of two limbs in int8, which leaves 13 bits in place of 16.

**One copy of the weights.** The int8 instructions need the terms of a sum adjacent in memory, and cannot transpose. The backward
pass therefore transposes each matrix into a temporary buffer. That moves 1.6 GB for each microbatch, a calculated 4.5 ms on an RTX 3060.
A second copy would take 0.8 GB for each of up to five versions.

**Attention recomputes its tiles.** The definition uses each row's global maximum, so the forward kernel makes two passes over
the keys. The gradients of the queries, keys and values have one launch each: a single 64 × 128 total already spills 8 to 120
bytes at compute capability 8.6, and about 400 at 9.0.

**A second back end without Triton.** I expected Triton to serve Turing. Version 3.6 fails to compile an int8 `tl.dot` for
compute capability 7.5, and PyTorch has no Triton on Windows. `cuda-library` serves both with `torch._int_mm`.

## Traps

- Triton's int8 instruction for Ampere saturates (`mma.sync ... satfinite`), and that for Hopper wraps. The cheapest way to a
  segment's sum, `((hh << 8) + cross << 8) + ll` in one accumulator, overflows before its last term when the sum is near 2³¹.
  The kernels keep `ll` apart, and add only its upper bits before the shift.
- `-x` is `0 - x`, which loses the sign of zero: the interpreter differed from PyTorch on it. `tl.max` ignores NaN.
- `torch.sqrt` on this processor differed from NumPy's correctly rounded root in 222 of 3,072 values.
- `tl.range(flatten=True)` should have hidden the pipeline's start in each microbatch of the weight gradient. It lost the
  alignment of the pointers instead, and compiled to single-byte loads with 976 bytes of spills.
- Triton waits after each int32 `wgmma`, so on Hopper only a second warp group keeps the matrix units busy.
- Triton compiles a kernel again when an integer argument becomes 1 or a multiple of 16. A new batch size would then
  stall a step for seconds. A test compiles for 1, 3 and 16 sequences, and requires the same kernels.

## Testing without a GPU

The interpreter runs the kernels' source with NumPy, so it says nothing about the compiler. I therefore wrote a throwaway emulator
of the PTX instructions that they use at compute capability 8.6, with `ldmatrix`, saturating `mma`, shuffles and checks of each
address against its tensor. With Triton 3.6.0 and 3.7.1, the 69 kernels of the conformance test gave its hashes, and the upload
kernel its definition's bytes. So did 1,086 seeded cases, and operands with the widths of the 7B model.
It found no error. The emulator runs all threads in lockstep,
so it cannot find a race, and it covers neither `ptxas` nor Hopper's instructions.
