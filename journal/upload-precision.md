# More precision for an upload's bytes

## Problem

Uploads of about one bit cost 2 to 3% of the validation loss, and those of half a bit cause most of the noise. They kept the signs of half of the rotated
coordinates. Also, the sizes doubled from one codec to the next, so a worker could use as little as half of its time for the upload.

## Options

The noise variance of an unbiased code, relative to a Gaussian signal. Rows in bold are measured and built, and the others calculated.

| Bits | Code | Variance | Rate-distortion bound |
|--:|---|--:|--:|
| 0.5 | Signs of half of the coordinates, as in 0.5.0 | 2.14 | 1.00 |
| 0.5 | **Index and sign of the largest of 8** | 1.52 | |
| 0.75 | Signs of three quarters | 1.09 | 0.55 |
| 0.75 | **Index and sign of the largest of 4** | 0.87 | |
| 1 | **Signs** | 0.57 | 0.33 |
| 1.6 | Three levels, five in a byte | 0.23 | 0.12 |
| 2 | **Four levels** | 0.134 | 0.067 |
| 3 | **Eight levels** | 0.039 | 0.016 |

The largest of a group takes no longer to encode than signs. Its scale has no heavy tail, so the cap on the scale and the minimum block size are gone.
Three levels would need a second kind of packing. Lattice or trellis codes at one bit, leading components and whitening were not built.

## Loss

`convergence.py` with the settings in [the manual](../docs/compression.md#hand-offs), on 4,096 held-out sequences:

| Hand-offs and 15 uploads | Mean bits | Seed 0 | Seed 1 |
|---|--:|--:|--:|
| `float32` for both | | 1.372 | 1.376 |
| `int6`; 3 `int2`, 7 `int1`, 5 `int0.5` | 1.03 | 1.400 | 1.416 |
| `int6`; 2 `int3`, 3 `int2`, 7 `int1`, 3 `int0.75` | 1.42 | 1.400 | 1.411 |

The last row spends about the uplink bytes that `int6` saves. The guess was a gain of 0.7%, and the result is 0.2%, within the noise of these runs.
In the queue model it lengthens a step from 10.8 to 12.0 s. So the saved bytes should go to a shorter step, and the gap to exact uploads stays open.
The gain in loss of the new `int0.5` by itself was not measured.

## Trellis codes

They later replaced all codes below 8 bits. A block's 8-bit levels pass through Ungerboeck's trellis of 8 states, with a codebook of 1, 2 or 4
dimensions that Lloyd's algorithm fits. One mechanism gives every rate, so a worker can also fill its time. Times are for a `home` stage on one shared Zen 5 core.

| Bits | 0.5 | 0.75 | 1 | 1.25 | 1.5 | 2 | 2.5 | 3 | 4 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Variance before | 1.52 | 0.86 | 0.57 | | | 0.134 | | 0.039 | 0.011 |
| Variance | 1.28 | 0.72 | 0.44 | 0.29 | 0.20 | 0.096 | 0.049 | 0.026 | 0.006 |
| Encoding, ms; 0.8 before | 2.1 | 1.9 | 3.2 | 3.7 | 2.5 | 3.2 | 4.9 | 3.6 | 5.5 |
| Decoding, ms; 1.0 before | 1.0 | 1.0 | 1.1 | 1.3 | 1.0 | 1.0 | 1.8 | 1.1 | 1.9 |

- More dimensions at the same rate gained nothing: 0.440, 0.442 and 0.441 at one bit.
- Mixing blocks of 1 and 2 bits would give 0.32 at 1.5 bits, by calculation. 1.75 bits would need 256 points.
- The first version took the clipped levels of `int8`, and shrank a block with one large rotated coordinate. The levels are now unclipped.
- At half a bit, a block of 8 values had cosines down to 0.09, and so huge scales. Its codes take a byte anyway, so it uses `int1`.
- A decoder with the state in one vector was bound by its chain of dependent instructions: 1.3 ms for `int1`. One vector for each bit fixed that.

[The loss](loss-gap.md) has its own entry.
