# The int8 hand-off codec

## Problem

A hand-off must take about one byte a value, decode in about 1 ms at 512 x 4096, and carry little
noise, because the detector judges a stage's output minus its input, which is several times smaller
than either. Pretrained models make this hard. On Python source, SmolLM2-135M has activations of
11,700 times the median.

## Options

`benchmarks/training/codec_pretrained.py`: SmolLM2-135M, 4 sequences of 128 tokens, 14 hand-offs, the codec
applied in both directions. Noise is per token, divided by the norm of output minus input. The
gradient error is that of the whole model's weight gradient. The exact loss is 2.604.

| Option | Bits | Noise, median | Noise, max | Loss | Gradient error |
|---|---|---|---|---|---|
| bfloat16 | 16 | 0.006 | 2.38 | -0.0003 | 0.067 |
| int8, a scale for each sequence | 8 | 1.017 | 5.67 | +5.92 | 616,000 |
| int8, a scale for each token | 8.03 | 0.105 | 5.43 | +0.100 | 1.14 |
| int8, a scale for each 64 channels | 8.25 | 0.050 | 5.16 | +0.024 | 0.49 |
| int8, a scale for each 32 channels | 8.5 | 0.036 | 5.10 | +0.032 | 0.44 |
| **64 channels, and the largest 1/256 exact** | 8.5 | 0.024 | 0.18 | +0.002 | 0.045 |
| The same with 6-bit levels | 6.5 | 0.097 | 0.71 | +0.015 | 0.16 |
| The same with 5-bit levels | 5.5 | 0.200 | 1.49 | +0.054 | 0.46 |

Smaller blocks, the usual remedy, do not fix the gradient: it stays 44% wrong. For the same 0.25
bits, the outlier list takes the error from 49% to 4.5%. It also beats bfloat16 on the worst token
and on the gradient, which was unexpected. The likely cause is that bfloat16 rounds a massive value
by more than a whole stage adds to that token, while the list keeps it in float32.

## Details

- The list covers a whole microbatch, not each token, so the few tokens with many massive channels
  get more entries.
- Rounding is to nearest. Its error has zero mean and is uncorrelated with the signal (tested), but
  it is not zero in expectation for one fixed value. Stochastic rounding would be, at twice the
  variance and one random number a value. It was not built.
- The first encoder looped over microbatches, at 25 us for each 64 x 64 tensor. One batched
  `argpartition` takes 16 us.
- Decoding is a conversion, a multiplication and a scatter: 0.4 ms at 512 x 4096 with a warm cache.
  Encoding takes 13 ms there, on the worker.

## Why 6 and 5 bits were removed

Both were selectable up to commit b3c57ad. Six bits shorten a `home` step by about 0.45 s, or 12%.

| Codec | SmolLM2 loss | SmolLM2 gradient error | Loss from random weights, with uploads of 0.5 to 4 bits |
|---|---|---|---|
| `int6` | +0.015 | 16% | +0.3% |
| `int5` | +0.054 | 46% | +9.3% |

Early in training a stage's update is 3 to 7% of its input, and a 6-bit step is 8%, so rounding partly
undoes the update. The checksum then rejected 5 of 12 stale uploads, against 60 of 60 with 8 bits. A
setting that breaks a promise is no option for an operator. Coding the output minus the input would
avoid that, at the cost of a second encoding on the verifier; it was not built.
