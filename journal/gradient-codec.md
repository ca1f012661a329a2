# The weight-gradient codec

## Problem

On `home`, the slowest worker's upload sets the step time, so every bit at the lowest rate costs
goodput. The codec must be stateless (a dropped microbatch may leave no residue) and unbiased (the
checksum regresses over noise), and about 270 uploads are encoded and decoded in each step.

## Design

Blocks of up to 128 values are rotated, quantized to uniform levels, and scaled by
`|y|^2 / <y, levels>`. With a uniformly random rotation this estimate is exactly unbiased. The noise
is then the same for every input distribution, so the verifier knows it in advance.

| Codec | Bits | Noise, Gaussian input | Noise, SmolLM2-135M gradient | Mean of 16 seeds |
|---|---|---|---|---|
| int0.5 | 0.563 | 1.478 | 1.665 | 0.378 |
| int1 | 1.063 | 0.755 | 0.692 | 0.192 |
| int2 | 2.063 | 0.366 | 0.344 | 0.087 |
| int4 | 4.125 | 0.106 | 0.094 | 0.029 |
| int8 | 8.125 | 0.009 | 0.009 | 0.002 |

The mean of 16 has a quarter of the noise, as an unbiased codec must. `int0.5` keeps half of the
rotated coordinates. It halves the slowest upload, and needed only a slice of the rotation matrix.

## Options rejected by analysis, without a measurement

| Option | Reason |
|---|---|
| Stochastic rounding against the block maximum | At 1 bit the noise variance is `max^2 / rms^2 - 1`: about 6.5 for 128 Gaussian values, against 0.57. It also needs a random number for each value. |
| Signs and the mean magnitude, no rotation | Biased: a block with one large value decodes as 128 equal ones. |
| One randomized Hadamard round | Biased for sparse blocks: `(2, 1, 0, ...)` always decodes as `(2.5, 0, 0, ...)`. Needs a power-of-two size. Three rounds of a Hartley transform, multiplied into one matrix, pass the sparse test. |
| One rotation for all rows, no sign table | The rows of a low-rank gradient are parallel, so they would all get the same error. |
| Lloyd-Max levels | 1% less error variance at 2 bits and 18% less at 4, where the noise is already negligible. They need a table lookup for each value, and rule out the integer product below. |
| A bfloat16 scale at 1 and 2 bits | 1.125 bits against 1.063, so 6% more upload time. A stochastically rounded 8-bit scale adds about 0.1% of variance. |

## Speed

This section is about the torch implementation of 0.1.0. [Kernels](codec-kernels.md) replaced it.

One `home` stage (1,582,080 values), one thread of an AMD EPYC with AVX-512. Each row is that
operation alone, with a warm cache.

| Operation | First version | Alternatives | Chosen |
|---|---|---|---|
| Rotation, encoder | `torch.mm` (MKL) 6.7 ms | NumPy 4.3, oneDNN 2.4, bfloat16 1.3 | oneDNN; bfloat16 is only fast on some CPUs |
| Rotation, decoder | `torch.mm` 6.7 ms | oneDNN 2.4, int8 product 0.6 | int8 product, where the CPU has VNNI |
| Sign bits | `torch.signbit` 0.65 ms | NumPy comparison 0.05 | integer shift in torch |
| Unpacking | uint8 shifts 0.5 ms | NumPy table 0.2 to 0.5, torch table 0.5 to 1.9 | int64 shifts |

The guess was that packing would dominate. It was the matrix product, because MKL does not use
AVX-512 on this processor. In total, encoding went from 12.6 to 5.2 ms and decoding from 6.8 to
2.0 ms, measured under different background loads. Everything stays in torch, although NumPy wins two
small steps, because torch runs each operator on all cores at real size, and runs on a GPU.

That scales poorly so far. At real size, 30 uploads and the optimizer take 41 s on one thread and
23 s on four, on a machine with twice as many runnable threads as cores. The target is 5 s on 16
cores. Each decode writes a new 1.6 GB tensor, which the sum then reads again. The next option is to
decode, check and accumulate one chunk at a time.

## Checking a payload against exact values

An audit needs each code's cell to within 2e-4 of its block's RMS.

| Change | Cost |
|---|---|
| The encoder rotates in float32 with PyTorch. The int16 kernel's error was as large as the tolerance. | 6.3 ms for `int1` on `home`, against 3.9 |
| Codes of several bits store their step in one byte. Otherwise a single coordinate's cell depends on its whole block. | 0.06 bits a value; the noise is unchanged |
| `bfloat16` stores rotated coordinates. Unrotated, a rotated sample would need about 50 times the tolerance. | The verifier decodes such an upload whole |

An inflated scale offset would flush small blocks to zero, so it makes the payload non-finite. An `int8`
hand-off's cell is capped by its block's largest value and by the smallest outlier. Otherwise a sender
could leave a massive activation in its block, and round the neighbours to zero.
