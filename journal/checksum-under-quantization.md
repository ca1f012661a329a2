# The checksum under quantization

A fixed limit on the rotation residual cannot work at 1 bit, where an honest residual is as large as
the signal. The options were exact products with probes revealed after the upload (one more round
trip), an occasional dense upload (the slowest links cannot afford it), and a model of the noise.
Only the last was built. [Later changes](rejecting-uploads-at-once.md) replaced several of the
constants below.

## The noise is predictable

The codec rotates each block, so its noise is white within the block and proportional to the block's
energy. The measured residual energy over that prediction had a median of 0.87 to 1.0 and a maximum
of 1.4, on `tiny`, `home` and SmolLM2-135M at 1 and 2 bits.

## Estimating the slope

Standard error of the slope at 1 bit, `tiny`, ordinary samples, median / maximum:

| Estimator | First stage | Middle | Last stage |
|---|---|---|---|
| Least squares, error estimated from the residual | 0.044 / 0.13 | 0.020 / 0.044 | 0.091 / 0.42 |
| Least squares, error from the noise model | 0.041 / 0.12 | 0.018 / 0.047 | 0.091 / 0.41 |
| **Weighted by the noise covariance** | 0.020 / 0.037 | 0.017 / 0.025 | 0.037 / 0.096 |

A few rows dominate the gradients of the embedding and the head, so the noise there has low rank. The
weighting costs a 64 × 64 eigendecomposition, and runs only if the noise exceeds 5% of the signal.

## Scale identities

The first version had one inner product for each tensor. That catches `dW + λW` and little else: the
sum is a trace, which a forgery in the null space of `Wᵀ` preserves. One identity for each channel
costs about the same, and also covers the norm gains. The query/key identity was left out, because it
passes through the bfloat16 softmax. The trace identity of the residual stream would catch
`gx + λx`, but needs the full `x` at the backward pass, and only a sketch is kept.

## Failures

**Capping the standard error evicted honest workers.** To stop a worker from widening its tolerance,
the sequential test used `min(error, 0.15)`. At hidden 16 and 32, the last stage's true error reached
0.3 and more for many steps. The test now uses the true error. The fixed limit became a separate
rejection, which is waived if the cohort shows that the upload's norm is ordinary.

**Half a bit is not white.** All blocks drop the same rotated coordinates, so each channel gets a gain
error that is common to the upload. Honest standard scores had an RMS of up to 2.5 and reached 8.
The variance is tripled below 1 bit, and the last stage does not use that codec.

**Hand-off rounding is not independent between tokens.** It took four corrections.

| Case | Effect | Correction |
|---|---|---|
| Equal tokens | Equal errors add coherently | Scale by the coherence of the products |
| After a loss spike | Residual 7.6 times the prediction; probably one dominant channel | Predict from block maxima, not the RMS |
| An update below the step, at `int6` | The output rounds back to the input; residual 4.3 times the prediction | Triple the hand-off term of the energy limit |
| Collapsed activations, gradients that sum to zero, shares of 20 to 48 | Slopes of 0.77 to 0.87; **3 honest evictions** in one run | Allow a correlation of 0.03 between all tokens (measured: 0.02) |

In the last case the true error was 2 to 2.5 times the prediction. The correction at first hid a doubled
gradient completely in half of the 12 captured shares. Noise in a regressor only lowers a slope, so
the upward allowance is now smaller, and a doubled gradient scores 0.8 to 9.4 there. Rerun with the
same seed, the run evicts nobody.

The limit on the residual's energy rose from 5 to 8 after an honest upload reached 4.6. The suspected
cause is one dominant block that overloads the 4-bit quantizer.
