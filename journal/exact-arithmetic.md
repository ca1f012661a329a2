# The definition of the exact arithmetic

## Problem

Two float32 implementations differed in over 90% of a weight gradient's values, so audits needed a
[tolerance](float32-agreement.md), and errors below it were committed. A hash needs equal bits on every device. The
definition must also be about as fast as float32 on a processor without VNNI, use a GPU's int8 units, keep one copy of the
weights, and be more accurate than bfloat16 autocast.

## The product

| Option | Cost | Why not |
|---|---|---|
| A fixed order of float32 operations | No library product and no tensor core can be used | Not built |
| Three of the four products of int8 limbs, as in the prototype | Three products on a processor too, since no int16 instruction omits a term | AVX2's int8 product saturates |
| int16 levels scaled by the row's peak | int32 overflows after a few terms | Not built |
| int16 levels scaled by the row's norm, so that the whole sum fits int32 | One int16 product | Inaccurate at 7B, see below |
| **The same for each segment of 512 terms** | One int16 product, and a wider addition for each segment | |

The relative error of a product with a Gaussian matrix of 22,016 × 4,096, the largest of a 7B layer:

| Bound | Forward | Backward | Backward, with 1% of the columns 10 times larger |
|---|--:|--:|--:|
| Whole row | 7.5e-4 | 4.1e-3 | 1.3e-2 |
| Segments of 512 | 3.1e-4 | 3.1e-4 | 9.8e-4 |
| bfloat16, for comparison | 2.9e-3 | | |

The backward error is the price of one copy of the weights. Their levels are scaled by rows, so nothing bounds the norm of a
column, and the gradient gets the bits that the largest column leaves. Lowering the weights' levels instead would have
passed that loss to the forward pass. The norm comes from 7-bit upper bounds of the levels. Their squares sum exactly in
float32 or int32, and they cover the later rounding, so no margin is needed.

Steps lie between 2⁻⁶³ and 2⁴¹. Every product is then a multiple of 2⁻¹²⁶, so no sum of products is subnormal, and a back end
may reorder or fuse the multiplications by steps. The other operations flush below 2⁻⁶⁰ between multiplications.

## Attention

With one step for a whole row of probabilities, a token that attends mostly to the first one loses the rest. In a synthetic
sequence of 4,096 tokens, whose other keys each had 2e-5 of the first key's probability and whose first value was zero, the
output's error was 24%. Tiles of 64 keys gave 0.7%. They also suit a fused kernel. The cost is that a tile's values share
steps, so causality holds only up to rounding. Folding each value's step into the probabilities would avoid that, but
leaves the columns without a bound. That was not built.

The softmax's gradient is no longer centered twice. That served the tolerance, and would cost another pass over the tiles. Under a
saturated softmax, the query gradient's error is below 1e-7 of the value gradient, but 16 times its own tiny norm.

## The head: the first version was worse than bfloat16

On SmolLM2-135M at 512 tokens, the first version's gradient error was 7 to 15%, against 3 to 5% for bfloat16 autocast. I expected
the massive activations of the first token to be the cause. Quantizing one operand at a time, at 256 tokens, showed otherwise:

| The only quantized operand | Error |
|---|--:|
| None | 0.002% |
| **The logits' gradient, in the head's backward product** | **4.5%** |
| The weights; the inputs of `down_proj` | 1.3%; 1.2% |
| The inputs of `gate_proj` and `up_proj` | 0.29% |
| Any other operand of a linear layer | 0.01 to 0.09% |
| Attention's scores; its output; its backward pass | 0.02% each |
| Both operands of all weight gradients | 0.02% |

Beside the label's gradient, thousands of small probabilities round to zero. That is a bias, which no batch averages out.
The row then no longer sums to zero, and the large common component of the head's rows multiplies the remainder.

| Change, with everything quantized | Error | Median parameter | Worst parameter |
|---|--:|--:|--:|
| Subtract the head's mean row, which the softmax ignores. By itself, that took the 4.5% above to 0.8%. | 3.2% | 1.4% | 18% |
| That, and chunks of 1,024 rows in place of 4,096 | 2.4% | 0.55% | 5.6% |
| That, and chunks of 128 | 2.2% | 0.36% | 3.3% |
| **That, and a second product for the probabilities below 2⁻¹⁰** | 2.2% | 0.35% | 3.4% |
| bfloat16 autocast | 3.8% | 2.4% | 8.9% |

Small chunks would need hundreds of kernel launches for each microbatch. The second product adds a calculated 8% to the
operations of the 7B model's last stage. Stochastic rounding would be free, but needs another quantizer in each back end, and was not tried.

The threshold was later raised to 2⁻⁶. After 40 steps, the simulator's model of 256 tokens had a gradient error of 5.6%, which first looked like
a tolerance that was too tight, and then like the saturated softmax. Replacing one product at a time found the head's backward pass again:
about 190 unused tokens had equal probabilities just above 2⁻¹⁰, kept about three bits, and were all rounded the same way.

| Threshold | 2⁻¹⁰ | 2⁻⁸ | **2⁻⁶** | 2⁻⁵ |
|---|--:|--:|--:|--:|
| The two worst steps of the simulator | 5.6; 4.9% | 0.61; 0.20% | 0.34; 0.11% | 0.17; 0.07% |
| SmolLM2, two texts of 256 tokens | 0.74; 1.04% | 0.74; 1.04% | 0.74; 1.04% | 0.75; 1.05% |

The rest comes from `down_proj`. The first token's activations reach 19,000, and its loss has 30 times the median token's error.
The final figures are in [the manual](../docs/arithmetic.md#accuracy).

## Not finite

Requiring NaN at equal positions would forbid skipping masked tiles, and `max` drops NaN on some devices. An operation
only has to put a non-finite value somewhere in its sequence. The executor then fills the microbatch with NaN, and remembers it
for the backward pass and the weight gradient, so that kernels need not agree on non-finite saved tensors.

## Evidence

| Check | Result |
|---|---|
| 1,000 seeded cases of each operation: the reference against the fused processor back end and against float32 limbs, both with flushed subnormals | Equal in 36,651 finite and 5,338 non-finite results |
| 400 seeded stages with extreme operands, random batches, orders, releases and repeated passes | Equal |
| 60 cases of each operation and 60 stages, on x86-64 with PyTorch 2.13 and on AArch64 under QEMU with 2.10, on both back ends | Equal |
| Eight injected device faults, such as fused multiply-add, saturation and another rounding of ties | The conformance test rejects each |

## Convergence

The loss of 4,096 held-out samples after 1,000 Muon steps, with one step in flight and `float32` codecs:

| Run | float32 kernels | Exact | Difference |
|---|--:|--:|--:|
| `tiny`, 32 microbatches, seed 0 | 1.2496 | 1.2483 | −0.11% |
| Seed 1 | 1.2528 | 1.2491 | −0.30% |
| Seed 2 | 1.2566 | 1.2536 | −0.24% |
| `home`, 16 layers, 16 microbatches, seed 0 | 1.3941 | 1.3999 | +0.41% |
| Seed 1 | 1.4019 | 1.4014 | −0.03% |
| Seed 2 | 1.4060 | 1.4054 | −0.04% |
| Seed 0, with `norm_epsilon` larger by 0.1% | 1.3916 | 1.3920 | +0.03% |

The first `home` pair missed the target of 0.3%, and stayed about 1% apart on the smaller validation set from step 350 on, which looked
like a bias. The last row is the control: a change without any expected effect moved float32 by 0.18% and the exact run by 0.56%.
One pair therefore cannot resolve 0.3%. Steps of 256 microbatches were not compared.
