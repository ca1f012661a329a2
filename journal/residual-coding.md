# Lossless coding of results

The prediction has [since changed](update-relative-steps.md#what-else-changed), and the end stages compress too.

## Problem

On `home`, the flow took 2.35 s of a 3.6 s step. Most of that was 30 results in sequence on
workers' uplinks. Six-bit hand-offs had gained 0.45 s, and were removed because their noise broke
the checksum ([hand-off-codec.md](hand-off-codec.md)).

## Options

| Option | Noise | Outcome |
|---|---|---|
| Quantize output minus input with fewer bits, and let the verifier encode the sum as `int8` | Two roundings for each hop | Not built. The checksum's noise model and every tolerance would change. |
| Entropy-code the `int8` levels alone | Unchanged | Not built. A Gaussian block has 7.7 bits of entropy, so it saves 4%. |
| Keep the `int8` payload, and entropy-code its levels minus those that the input predicts | Unchanged: the verifier restores the same bytes | Chosen. |

The third option gets the saving of the first, at whatever rate the stage's update allows. Digests,
checks and the next stage see the bytes that they saw before.

## Sizes

Gaussian inputs of 32 x 256, with an update of the given relative size:

| Update | 0.03 | 0.1 | 0.2 | 0.3 | 0.5 | 1 |
|---|--:|--:|--:|--:|--:|--:|
| Relative size | 0.39 | 0.58 | 0.70 | 0.77 | 0.84 | 0.92 |

The saving depends on the state of training. The `home` model in one process, with 32 microbatches a
step, mean of the 14 middle stages:

| Step | 0 | 25 | 50 | 100 | 200 | 400 | 700 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Forward | 0.80 | 0.60 | 0.56 | 0.52 | 0.54 | 0.59 | 0.60 |
| Backward | 0.75 | 0.29 | 0.31 | 0.52 | 0.63 | 0.70 | 0.72 |

Steps 10 to 50 are the most favourable, so a short benchmark overstates the gain: by about 0.15 s a
step in the queue model.

Alone, with early uploads that do not affect the flow, it took the measured flow from 2.34 to 1.84 s
at steps 10 to 20. In the queue model the step is 2.89 s without it, 2.66 s at a relative size of
0.75, and 2.49 s at 0.55.

## Details

- The prediction rescales the input's levels to the output's block scales in integer arithmetic. A
  floating-point prediction could differ where one side flushes denormals, and would then corrupt an
  honest result silently.
- The code is zlib's Huffman-only mode: 0.07 ms to compress and 0.05 ms to restore at 32 x 256, and
  20 and 11 ms at 512 x 4096. That pays below 20 MB/s, so faster workers send plain payloads.
- The end stages have no input of the same shape, and send plain payloads.
- The verifier's own link gains little: only replies shrink, and the neighbour lacks the reference.

## Better predictors, not built

Entropy in bits for each level, side information included, at step 100:

| Predictor | Forward | Backward |
|---|--:|--:|
| The input (built) | 4.02 | 4.15 |
| With a gain for each token | 3.78 | 4.06 |
| With the update's mean for each channel | 3.60 | 4.40 |
| A regression on earlier tokens, with coefficients from the inputs | 2.72 | 4.44 |

The last would save about 0.06 s of a step, and needs a linear solve that is bit-exact everywhere.
