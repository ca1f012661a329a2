# How closely honest float32 workers agree

## Problem

An audit accepts a relative difference of 2e-4. The plan assumed that two float32 implementations
agree to about 1e-6. That holds for norms: the self-test's error is 5e-7 on `tiny` and 1.2e-6 on a `7b`
stage, against its limit of 2e-5. An audit looks at single values, and their maximum is far larger.

`benchmarks/detection/float32_agreement.py` compares the CPU kernels with PyTorch's on single microbatches. It
reports the maximum over all values: hand-offs relative to their token's RMS, and rotated coordinates
of the weight gradient relative to their block's RMS plus 0.01 of the stage's.

## Changes

| Change | Case | Weight gradient before | After |
|---|---|--:|--:|
| Center the gradient of attention's softmax twice, without PyTorch's fused kernel | Learning rate 0.03 | 6.1e-2 | 7.5e-4 |
| The same | Learning rate 0.3 | 2.1 | 6.8e-3 |
| The same | Trained | 7.3e-5 | 2.7e-5 |
| Split sums into at most 1,024 terms | SmolLM2-135M | 4.5e-2 | 1.0e-2 |

Where one key has nearly all the probability, `p * (g - mean(g))` is mostly the rounding error of the
mean. The fused kernel was 13 times further from float64 than the CPU kernel there.

Two changes were made by analysis. The label's logit gradient is minus the sum of the other
probabilities. Rotary frequencies come from float64, because the last bit of a float32 power depends on
the platform, and position 2,048 multiplies it to 1e-4.

A wrong guess was that `exp` in the CPU kernels mattered. It is within 2 ulp, and stayed.

## Result

| Case | Output | Input gradient | Weight gradient |
|---|--:|--:|--:|
| Random, hidden 64 | 5e-7 | 1e-6 | 5e-6 |
| Trained for 1,000 steps | 2e-6 | 9e-6 | 2e-5 |
| Random, hidden 4,096 | 9e-6 | 1e-5 | 9e-5 |
| Learning rate 0.03 | 6e-6 | 2e-4 | 8e-4 |
| Learning rate 0.3 | 2e-4 | 5e-3 | 7e-3 |
| SmolLM2-135M | 4e-5 | 1e-3 | 1e-2 |
| Memorized, loss 0.02 | 3e-6 | 3e-5 | 7e-2 |

The last four rows exceed the tolerance, so a dispute must measure the conditioning of the work, which
it does with perturbed weights.

- SmolLM2's errors are in its last stage; its middle stages have 3e-5 and 1e-4. With every matrix
  product in float64, the last stage's weight gradient still differed from float64 by 1e-4 to 1e-3.
  Centering the head, or sums of 256 terms, gained nothing over sums of 1,024.
- The worst memorized microbatches have a stage RMS of 6e-7 to 4e-6, and their tokens' gradients agree.
  The likely cause is that tokens cancel at the optimum, which no float32 kernel can avoid.
- At hidden size 4,096 the target is a tenth of the tolerance. Hand-offs meet it, and the worst
  coordinate of the weight gradient misses it. In a repetition with one microbatch, that coordinate
  differed by 8.5e-5 between the implementations, and by 1.7e-4 and 1.4e-4 from float64.

No GPU was available, so the agreement of a GPU with a CPU is not measured.

## The softmax sum

SmolLM2-135M with mixed kernels had 3 refusals in 24 steps, after its attackers had left: `stage 3: no
verified live worker`. Logging every dispute showed honest weight gradients that differed by up to 4.4e-4,
while the perturbed weights moved them by only 1.9e-4 to 3.0e-4. Such a dispute is undecided, so the
claimant leaves the attempt and a peer redoes the upload, until nobody is left. A strike needs a ratio of 8.

I first blamed long dot products with a common offset, and considered a larger `PERTURBATION_SIZE`, which
would have loosened every dispute. Computing one operation at a time in float64 found the cause. These are
RMS errors of the last stage's layer gradients against float64, relative to each block, for 4 samples:

| In float64 | PyTorch | CPU kernels |
|---|--:|--:|
| Nothing | 7e-6 to 1.1e-5 | 2.9e-5 to 5.0e-5 |
| The head's forward product | 7e-6 to 1.1e-5 | 2.9e-5 to 5.0e-5 |
| The head's backward product | 4e-6 to 5e-6 | 3.0e-5 to 5.1e-5 |
| The cross-entropy | 7e-6 to 1.1e-5 | **4e-6 to 6e-6** |

The CPU kernel added 49,152 probabilities in one vector, which lost the small ones, so the logits'
gradient did not sum to zero. It now sums 1,024 at a time, and smaller vocabularies get the same bits as before.

| | Before | After |
|---|--:|--:|
| Median difference between the kernels, 24 samples | 4.8e-5 | 8.8e-6 |
| Its ratio to the perturbation's effect: median, maximum | 0.63, 1.86 | 0.12, 0.33 |
| Refusals with 4 x 4 honest workers, half on each kernel | 3 in 52 steps | 0 in 80 |

The table under "Result" predates this change. A device that rounds as the old kernel did would cause
the same refusals.
