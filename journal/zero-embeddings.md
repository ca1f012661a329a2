# A checkpoint with zero embedding rows stalled the run

Found by an independent model tester of the connectors. The run stayed `diverged` at step 0, or dropped the samples that start with such a token.

## Cause

A zero first token stays zero in every layer, and each norm multiplies its gradient by `1 / sqrt(norm_epsilon)`. With random weights the gradient grew
tenfold in each layer, until the gate dropped it at 2²⁴. A higher limit would allow only a few more layers, since the true gradient of a deep model exceeds float32.
With random weights, the theory for step 0 also expected constant losses to correlate with constant alignments.

## Fix

A layer's norm passes less gradient to a token whose normalized mean square is below 10⁻⁵, in proportion to it. At the default epsilon, that is an RMS of 10⁻⁵.
The factor is continuous, so devices agree on it. The residual connection and the final norm pass the whole gradient, so the rows still train.
The forward pass is unchanged, and the reference model has the same rule.

With 30 layers, eight variants with rows scaled by 0 to 3 × 10⁻⁴ each committed 128 of 128 microbatches. On real processes, a checkpoint of 24 layers
with 80 zero rows committed nothing before, and now commits 10 steps without a dropped sample.

Replacing the rows at the import was rejected, because step 0 would then differ from the checkpoint.

## Cost

The gradient of such a token is not the exact one. If the token is tiny but not zero, the checksum lacks a term, and honest slopes reached 1.3.
A share with such a token is therefore a violation only at a deviation of 0.4, in place of 0.1. The first version exempted it entirely, and missed
a tiny token after a zero one. An independent model tester of the detector found both.

## Tests

`test_deep_model_with_zero_embeddings_trains`, `test_tiny_first_token_gives_no_violation` and `test_gradient_of_a_tiny_first_token_is_damped_as_in_the_reference`.
