# Honest uploads that the noise model does not describe

`benchmarks/detection/clean_stress.py` runs short random configurations. On 0.2.0, the upload checks evicted an
honest worker in 36 of 1,477 cases, several of them with ordinary settings.

| Cause | How it was found | Correction |
|---|---|---|
| The codec's block signs were the same in every upload. If a few channels dominate a gradient, the noise of a quiet column then has one direction, Adam moves the weights along it, and the scale residual grows to 2.9 times its prediction | Hidden 64 and 128 at a learning rate of 0.01: every worker of a stage, from step 40 on | The signs depend on the seed |
| The codec rounds a block to zero if it is 32 octaves below the largest | The failing identities had 10⁻¹⁶ to 10⁻²⁰ of the stage's mean variance, and held exactly before the codec | A floor of 10⁻⁸ of the mean |
| Squares of gradients below about 10⁻¹⁵ underflow in float32 | A gradient decoded to zeros, with a slope of 0.02 ± 0.01 | An absolute floor of 10⁻²⁰ on the energy |
| A refused attempt repeats an error, which counted as independent evidence | Most evictions began and ended in one step | Only a gross error counts more than once in a step |
| With two symbols, the rounding errors of all tokens are coherent | Staleness of 12 standard errors, at deviations of 0.06 to 0.33 | Staleness needs a deviation of 0.4. A rejection is assumed to have probability 0.5 |
| On memorized data, a share of one hard sample has up to 130 times the relative norm of large shares | The `norm` test evicted 3 workers with small shares (`duplicated_fraction=1`, `capacity_sigma=3`) | The norm is also compared with shares of at most twice the size. The same run then peaks at 0.41 of the threshold |

The general correction is that the noise model may reject an upload, but only a gross error is a
violation. A rejected worker that must upload again in the same step gets the next finer codec, so that
codec noise cannot stall a small stage.

A first floor of 10⁻⁴ was too high. The head dominates the last stage's mean, and attackers there
committed 37 gradients with a negated null-space component.

The price is paid on quiet attacks, because the further rounds of a step no longer add evidence. Three
seeds of 48 attackers:

| Case | 0.2.0: most attempts | uploads committed | Now: most attempts | uploads committed |
|---|--:|--:|--:|--:|
| `upload/scale_1.2` | 6 | 22 | 23 | 111 |
| `checksum/null_noise` | 8 | 50 | 11 | 143 |
| `checksum/null_negate` | 6 | 1 | 7 | 2 |

Counting only gross errors twice was not enough for data with two symbols, where the tokens' rounding
errors are almost fully correlated, and the model allows 0.03. The slope's bias below 1 now includes the
fully correlated bound, up to 0.3, and `too small` needs a slope below 0.5.

## The 29 evictions on `home`

The fixed block signs are the probable cause: they affect whole cohorts at `int0.5` and `int1`, only
the scale residual, and only after tens of steps at a high learning rate, as in that run. It is not
proved. One harness run of `home` at commit `b0c4bd7` (seed 0, 45 steps) evicted nobody, and its highest
score was 3.1. The real cluster had also shown it in only one of six runs.

The guards of 0.2.0 did not close this cause. The cohort's discount needs three uploads, and the cases
above had two workers or 1 bit. With the seeded signs alone, every such case at a learning rate up to
0.03 is clean.

## Still evicted

Of the 44 cases in which the upload checks evicted, nearly evicted or stalled, 3 still evict (commit
`1a1467b`). At least 9 stall for ten attempts or more.

| Case | Setting | Test |
|---|---|---|
| `extreme/2037`, `extreme/6012` | Learning rate 1, diverged, 3 workers | `residual` |
| `extreme/6049` | Hidden 8 with `int2` forced, far below the minimum precision | `checksum` |
