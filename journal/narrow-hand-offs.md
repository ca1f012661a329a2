# Hand-offs of 6 bits

[Update-relative steps](update-relative-steps.md) has the `int6` that became the default, and corrects the diagnosis below. `int7` is gone.

## Problem

A hand-off crosses a slow uplink once, and the verifier's link six times: to the next verifier, its worker and four auditors. The plan was that a worker sends
its stage's update in 3 or 4 rotated bits, and that the verifier adds it to the input and encodes the next operand.

## Options

The [lossless coder](residual-coding.md) already sends only the update, at the precision of the operand. So a narrower operand shrinks the result by as many
bits, with one rounding on each hop in place of two.

These are PyTorch prototypes, with one run each. Result bits are ideal code lengths, forward and backward. On SmolLM2-135M, with 32 sequences, the loss is 3.296, and
the error is the median over the matrices' gradients. The new model has hidden size 128 and 16 stages, and trains for 600 steps.

| Codec | Operand bits | SmolLM2: result bits | Loss | Error | New model: result bits | Loss |
|---|--:|--:|--:|--:|--:|--:|
| `int8` | 8.5 | 6.8, 7.7 | +0.002 | 4% | 6.0, 6.4 | -0.1% |
| Update in 4 bits | 8.5 | 4.3, 4.1 | +0.006 | 16% | 4.3, 4.3 | +0.1% |
| Update in 3 bits | 8.5 | 3.3, 3.1 | +0.037 | 31% | 3.3, 3.3 | +0.5% |
| Update in 4 and 3 bits | 6.5 | 4.3, 3.1 | +0.032 | 26% | | |
| `int7` | 7.5 | 5.8, 6.7 | +0.005 | 9% | | |
| **`int6`** | 6.5 | 4.8, 5.7 | +0.015 | 18% | 4.0, 4.5 | +0.3% |
| 5 bits | 5.5 | 3.8, 4.7 | +0.050 | 37% | 3.1, 3.5 | +0.7% |
| 7 forward, 5 backward | 6.5 | 5.8, 4.7 | +0.005 | 11% | | |
| 6 forward, 5 backward | 6.0 | 4.8, 4.7 | +0.015 | 19% | | |
| 6 forward, 4 backward | 5.5 | | | | 4.0, 2.5 | +0.6% |
| 6 bits, blocks rotated | 6.5 | 6.5 | +0.003 | 11% | | |
| 6 bits, channels centered; also scaled (their bits not counted) | 6.5 | 6.5 | +0.007; +0.002 | 13%; 9% | | |

A queue model of the 7B run, with one draw of links, gives 12.5 s a step for `int8`, 11.9 s for 3.2-bit updates, and 10.8 s for `int6`, assuming
results of 5.5 and 3.5 bits. The operands matter more than the results.

**Update coding was not built.** It saves up to 1.2 bits of a result at similar noise, but only with wide operands. The verifier would have to decode, rotate, add and
encode each result on the critical path, in exact arithmetic. The digest chain and the audits would need two hashes for each hop, and the statistics a noise that is
proportional to the update, for the features and for the checksum.

Two leads remain. Backward hand-offs can be a bit narrower than forward ones, which needs a size for each direction throughout the verifier.
Scaled channels are worth a bit on a pretrained model, but would have to enter the lossless coder and the projection kernel.

## What made 6 bits possible

They had been [removed](hand-off-codec.md), because rounding undid small updates and blinded the checksum.

- **Dither.** The omitted low bits of each int8 level are pseudorandom, seeded by the outliers' bytes. A widened payload is an `int8` record, so no kernel of the verifier changed.
- **The checksum subtracts the dither's energy**, which the scales give exactly, and only for results: operands are exact.
  With `statistical_checks.py usual --seeds 0 10 --steps 60`, at middle stages:

  | Checksum | Honest uploads flagged | Doubled ones that are violations | Stale ones that are |
  |---|--:|--:|--:|
  | `int8` | 0% | 100% | 83% |
  | `int6`, the noise as an unknown bias | 32% | 67% | 48% |
  | `int6`, its energy subtracted | 0% | 100% | 82% |

- **The floor of the update's size stays that of `int8`.** With the codec's own noise as the floor, a cohort that returned its input was no violation.

With 24 `extreme` seeds, neither codec gave an honest violation, and no rate of flags or violations for an attack differed by more than 7 points.

**One thing broke.** Dither moves a single zero in a block with other values. I narrowed the test that zeros stay zeros without looking for who relied on it.
The task with known losses did, and an honest last stage of hidden size 32 stalled. Its input now has only as many nonzero values as there are outliers.

## The product's loss

Validation losses are computed without a codec. The new model is that of [the manual](../docs/compression.md#hand-offs), with four steps in flight.

| Run | `float32` | `int8` | `int6` |
|---|--:|--:|--:|
| SmolLM2, 60 AdamW steps of 512 tokens on this project's prose, from 4.030 | 3.345 | 3.351 | 3.344 |
| New model, exact uploads | 1.372 | | 1.362 |
| New model, the uploads of `home`, seeds 0 and 1 | | 1.404, 1.413 | 1.400, 1.416 |

`int6` cannot be better than `float32`, so differences under 0.8% are unresolved. Long fine-tuning with large batches, where forward noise
does not average out, is unmeasured.

## Why the default stays `int8`

`int6` was the default briefly. With it, 11 `clean_stress.py` cases were clean, and five steps of SmolLM2 on real processes had no refusal.
Of the 60 `usual` seeds from 1000, only 1017 had honest violations, of losses. It has more with `int8` and with `float32`.

But `small_stages.py --set verification.audit_fraction=0 --start-steps 0` is worse, in one run of each of its 40 attacks:

| Hostile workers of a stage | `int8` | `int6` |
|---|--:|--:|
| 1 of 3: attackers evicted; wrong results committed | 40; 0 | 40; 0 |
| 3 of 3: runs that committed a wrong result | 4 | 5 |
| 3 of 3, middle stage: wrong results committed with constant; stale uploads | 0; 4 | 12; 10 |

The likely cause is that the first steps' updates are no larger than the dither, which widens the checksum's error until a violation is only an outlier.
The mean flag rates above hid that. With full audits, release 0.5.0 committed 4 constant uploads at the middle stage too, so `int6` may be no worse than that release.
Untried: `int7` in this test, and `int8` for the first steps only.

## The lossless coder

Zstandard, with the settings that find the fewest matches, replaces zlib. At 512 x 4096 it takes 3.0 to 3.8 ms in place of 18 to 20, and 1.7 to 2.3 ms in place of 8 to restore.
From 3 bits of entropy on the sizes are equal. At 1.5 bits it is 0.26 bits larger, probably through accidental matches.
