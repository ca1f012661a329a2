# Rotated hand-offs, with steps that follow the update

## Problem

A 10 s step needs results of about 4 bits and operands of about 6, from one default for new and pretrained models. The [first `int6`](narrow-hand-offs.md) gave
4.8 and 5.7 bits on SmolLM2, and let more wrong uploads through. A queue model prices a bit of the results at 0.3 s, and one of the operands at 0.3 to 0.5 s.

## Design

A result is still the next stage's operand, with one rounding, one size and one digest. Two things changed.

- Each block is rotated by fixed signs and a Hadamard transform. The verifier's projection is rotated alike, so it still multiplies the levels.
- A block's levels span at least *k* times its update. The lossless coder then needs at most log2(50 / *k*) bits a level, whatever the model. An end stage's update is its whole result.

Update coding with a second encoding on the verifier was again not built: by calculation, it doubles the noise energy at these rates.

## Measurements

These are PyTorch prototypes, with one run each. Bits are ideal code lengths with side information.
The loss of 16 sequences has a standard error of 0.005, which hid every difference, so the forward noise is the KL divergence from the exact model.
SmolLM2-135M in 15 stages, on 8 sequences of 128 tokens; 0.3% of its loss is 0.0095.

| Change from the first `int6` | KL | Forward bits |
|---|--:|--:|
| None | 0.0157 | 4.61 |
| Rotation | 0.0060 | 5.10 |
| Rotation, and one outlier in 512; in 1,024 | 0.0067; 0.0078 | 4.94; 4.86 |
| Rotation, and *k* = 3; 4 | 0.0133; 0.0214 | 4.43; 4.04 |
| *k* = 4 without the rotation | 0.0400 | 3.85 |
| Rotation and *k* = 4, with one step for each token; for each microbatch | 0.0199; 0.0173 | 4.06; 4.13 |
| Rotation and *k* = 4, with a gain for each token in the prediction | 0.0217 | 4.04 |
| Rotation and *k* = 4, at the first stage too | 0.0272 | 4.04 |

The rotation gains 0.7 bits of an operand, but only 0.2 to 0.3 of a result, where I had expected 1 to 2. Four forward bits cost SmolLM2 0.6%, so forward *k* is 2, and the backward
results pay for it. That exact setting has no KL run; it lies between 0.007 and 0.016.

A new model of hidden size 128 and 16 stages, after 600 Muon steps. The dense losses, 1.3095 and 1.3111, are from earlier runs of the same script.

| *k*: forward, backward, first stage, last stage | Outliers | Loss over dense, two seeds | Bits, in the same order |
|---|--:|--:|--:|
| 3, 5, 1, 4 | 1/256 | +0.14, +0.06% | 3.8, 3.6, 6.0, 4.0 |
| 2, 6, 2, 6 | 1/512 | +0.40, +0.18% | 3.7, 3.3, 4.9, 3.3 |
| 2, 4, 2, 4 | 1/512 | +0.33, +0.28% | 3.7, 3.7, 4.9, 3.9 |
| 2, 6, 2, 2 | 1/512 | +0.32, +0.24% | 3.7, 3.3, 4.9, 4.9 |
| 2, 5, 1, 5 | 1/512 | +0.44, +0.29% | 3.7, 3.5, 5.9, 3.6 |

I blamed the gap to the first row on the backward factor, then on the last stage, then on the first. None of them explains it. It is chance, or the number of outliers, which is untested.
The product has 2, 5, 2, 5 and 1/512, between these rows, and has no long run of its own. With a backward factor of 4, its real streams on SmolLM2 took 4.6 to 4.9 bits forward,
4.0 to 4.1 backward, 5.1 at the first stage and 4.0 at the last. A factor of 5 saves a calculated 0.3.

## The checksum

The earlier entry guessed that the first steps' updates drown in the dither. They do not: in those steps an honest slope has an error below 0.01.
A repeated gradient has a slope anywhere from 0 to 2.8, so now and then it is near 1. Its residual was 7 to 3,000 times the noise, but a residual only made an outlier,
which a stage of attackers confirms. `int8` committed constant uploads too, once the schedule had changed.

A residual beyond 8 times the noise energy, and then above 25% of the signal, is now a violation, unless a gradient is damped.
Wrong uploads committed by 3 attackers of 3 from step 0, without audits, summed over constant and stale uploads at three stages:

| | Seed 0 | Seed 1 |
|---|--:|--:|
| `int8`, slope only | 22 | 23 |
| `int6`, slope only | 38 | 47 |
| `int6` with the residual | 2 | Not run |

The largest finite honest ratio was 4.7 in 1,770 uploads of 24 `extreme` configurations, and 2.9 on SmolLM2. All these runs had a backward factor of 4.
In one of those configurations, of hidden size 16, the updates did drown, and honest uploads were outliers.
Degenerate runs at a learning rate of 30 later gave honest ratios of 7.2 to 9.0, and one false violation. The factor is now 16, and the table was not measured again.
A hostile neighbour might use the new rule: huge cancelling gradients outside the secret channels of a wide first stage are untested.

With the final factors, `small_stages.py` without audits committed 9 wrong uploads in 4 of the 40 runs of 3 attackers from step 0, three of them constant.
So the 2 above was a lucky run, or the factor matters. In 60 `usual` configurations no honest result was a violation. Against release 0.5.0, the rates for
another sample's hand-offs and losses are 3 to 5 points lower, and the other rates at most 3. No `int8` run of the same code shows whether the codec causes that.

## A false violation after a change of data

With the new default, `data_changes_and_divergence_give_no_violation[0.1]` failed: the last stage's slope jumped from 0.56 to 2.09 when the data changed, 1.04 times the threshold.
On six seeds, the largest such ratio was 0.34 to 1.04 with `int6` and 0.32 to 0.79 with `int8`, so the codec mostly drew another trajectory.
The widenings for new weights and for new data were added, although each scales the feature. They now multiply, which gives 0.30 to 0.90.

## What else changed

- **The prediction encodes the decoded operand** with the result's outliers, scales and dither. Rescaling its levels no longer works, because an outlier of only one side spreads over a rotated block.
- **Rounding is stochastic below the dither**, for 3% more noise. Otherwise equal tokens would share a sixteenth of their error energy.
- **Equal samples have equal noise**, so the checksum counts their variance that many times.
- **The update's size excludes the dither**, so that a worker that encodes its input again still shows an update near zero.
- The task with known losses has half as many nonzero tokens below hidden size 512.

At 512 x 4096, in ms, as the best of 15 trials:

| | Encode | Decode | Compress | Decompress | Widen and project |
|---|--:|--:|--:|--:|--:|
| `int8` | 2.0 | 0.3 | 3.1 | 2.9 | 1.3 |
| `int6` | 3.7 | 0.9 | 4.7 | 3.4 | 1.1 |

Untried: backward operands of 5 bits, scales of 8 bits, and the running mean of a channel's update as a predictor.
