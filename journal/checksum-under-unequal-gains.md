# Honest uploads violated the checksum if a norm's gains were very unequal

**Found by** a model tester, whose checkpoint had 3 refusals in 15 steps.

**Cause.** The identity multiplies entry (i, j) of the upload's side by gain i over gain j. The noise model replaced 1 / gain² by the reciprocal of the mean square, which is far smaller if a few gains are large.

**Fix.** Each norm's matrices keep their own covariance and column factors. In the basis that diagonalizes their sum, the variance of each entry is then exact.

The largest noise ratio of an honest upload of two microbatches, over 3 stages, 4 seeds, and the coarsest and finest codec. It should be at most 1.

| Weights | Hidden size 64: before | After | 256: before | After |
|---|--:|--:|--:|--:|
| As initialized | 1.04 | 1.04 | 0.31 | 0.31 |
| Log-normal gains, σ = 1 | 5.5 | 1.06 | 0.94 | 0.31 |
| σ = 2 | 39, with 4 violations | 1.15 | 64, with 4 violations | 1.71 |
| A few gains of 50 | 12 | 0.55 | 5.8 | 0.48 |

On separate processes, a checkpoint with σ = 2 and `int1` uploads had 62 refusals and no commit before, and 15 commits without a refusal after.

**A massive embedding channel** no longer reproduces its ratio of 244. With one channel 30 or 1,000 times larger, constant or not, the ratio was at most 1.0 before and after this change, with `int6` hand-offs.
With `int8` it reaches 2.7 at a hidden size of 64, where the codec's outliers cannot hold the whole channel. The limit of a violation is 16. Embeddings of 2 × 10⁻⁶ give 500, but their gradient is damped, so they are only outliers.

**Cost.** One product of two matrices [channels, channels] for each norm. At σ = 2, the coarsest codec's noise hides a doubled upload, which is then an outlier, and a violation once it is escalated to `int8`.
Before, 8 of those 24 doubled uploads were violations, and so were 8 of 24 honest ones.

**Test.** `test_noise_model_holds_for_very_unequal_gains`.
