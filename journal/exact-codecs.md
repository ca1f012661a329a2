# Codecs with the same bits on every device

## Problem

Audits compare hashes, so every payload must be a function of the values, the codec and the seed. The upload's rotation used
trigonometry and float products, and its quantizer float sums. Each of four auditors now encodes the upload too, at 1.6 to 2.0 s for a 7B stage.

## The rotation

The plan was three rounds of an integer Hadamard transform with random signs. **That is biased.** A block with one dominant value lands on
a coarse lattice, 2 to 4% of its coordinates are exactly zero, and there the small values alone decide the sign. Pretrained models have such blocks.
The earlier test, with two Gaussian values in a block, had no case for it.

The table has the largest mean error of a 1-bit code, in thousandths of the dominant value. The other value is 0.001, 0.03 or 0.5 of it, at two
positions or spread over the block. Each cell has 40,000 rotations in NumPy, and its standard error is 0.3 to 1.3.

| Rotation, by block size | 128 | 72 | 64 | 32 | 16 | 8 |
|---|--:|--:|--:|--:|--:|--:|
| Three Hartley rounds, as in 0.5.0 | 2.3 | 5.1 | 5.0 | 12 | 39 | 214 |
| Two Hadamard rounds | 72 | 19 | 102 | 152 | 234 | 400 |
| Three Hadamard rounds | 19 | 1.5 | 37 | 76 | 168 | 392 |
| 18 butterfly stages in rounds, and one fixed angle in the second | 9.1 | 1.1 | 5.8 | 9.6 | 27 | 123 |
| Five passes of 8-point transforms, random angles after the first | 4.5 | 1.3 | 1.2 | 16 | 17 | 31 |
| **Six such passes** | 0.5 | 0.8 | 1.1 | 4.4 | 10 | 28 |

The product applies the second pass's signs after the angles, and gives the angles a sign of their own. With 6,000 seeds its largest error is
2.6, 1.0 and 7.1 at sizes 128, 64 and 16, where the sampling noise is about 1. For `int0.5` it is 3.0, 1.3 and 16.

- The angles are the integer vectors of squared length 1,885. So the whole rotation is an integer matrix, exactly orthogonal, with no rounding.
  A CPU computes it with butterflies, and a GPU as one product.
- int32 then leaves 13 bits for the input. That rounds by at most 2⁻¹³ of a block's peak, less than the bias above.
- A shuffle between the passes lets any multiple of 8 be the block size. It divides the greatest common divisor of the parameters' sizes, which is the hidden size in
  every released model, so stored deltas and logs keep their blocks. If no multiple of 8 does, blocks of 16 span rows, and unused embedding rows get noise.

## Other differences between devices

| Case | Definition |
|---|---|
| Subnormals and -0.0 | 0.0, by integer comparison. An integer hand-off does that below 2⁻¹¹⁸, so that no scale is subnormal. |
| Square root, which `torch` rounds wrongly on a CPU | A shift of the bits and one Heron step |
| Division by a number, which CUDA replaces by a product | Only tensors are divided by tensors |
| Ties among outliers | Distinct 64-bit keys; the lower index wins |
| Duplicate outlier indices, whose stores race on a GPU | The host gives all the last one's value |
| A hostile scale that is subnormal or not finite | 0.0, or one NaN pattern for the block |
| A delta with scale 0 on a subnormal weight | The weight's bits are kept, as released logs expect |
| Not finite, or too large | An empty payload |

The known hashes hold for the kernels and the definitions, with and without flushing: compiled for AVX-512, AVX2 and baseline x86-64 with PyTorch 2.13,
and on AArch64 under QEMU with 2.10. No GPU had run them when this was written.
The trellis codes and the rotated `int6` later gave their known hashes on a Neoverse N1 under QEMU too.

## Speed

A tile of 16 blocks is transposed, so each SIMD lane holds a block, and no sum, maximum or division crosses lanes. Milliseconds for `int1` on one
shared vCPU, as the range of three alternating runs:

| Operation | `tiny` | `home` | `7b` |
|---|--:|--:|--:|
| Encode, 0.5.0 | 0.40 to 0.57 | 6.6 to 7.5 | 1,580 to 2,030 |
| Encode | 0.038 to 0.058 | 0.81 to 1.19 | 239 to 299 |
| Only read the gradient, one run | 0.002 | 0.075 | 52 |
| Sum four uploads, 0.5.0 | 0.12 to 0.21 | 4.5 to 5.5 | 1,170 to 1,410 |
| Sum four uploads | 0.12 to 0.20 | 3.3 to 5.2 | 850 to 1,100 |

The goal was the memory roofline, and this is 5 times that at 7B. In the L1 cache, a value costs 0.22 ns to rotate, 0.08 to round, 0.06 to quantize and 0.03
to transpose, against 0.13 to read it. A separate packing pass cost 0.09, and was moved into the quantizer's loop. Other offsets between the two buffers, against
suspected 4K aliasing, gained nothing. One pass fewer would save about 7%, and bring back measurable bias.
