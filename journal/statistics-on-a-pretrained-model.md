# The statistics on SmolLM2

An independent model tester of pretrained models saw a doubled loss committed at `audit_fraction = 0`, and honest uploads
of two stages flagged. I repeated both on SmolLM2-135M in 16 stages, with 4 batches of 8 samples of 128 tokens, at stages 0, 1, 6, 8, 14 and 15.

## Doubled losses

With a baseline and one hostile worker of four, every zero, constant, random, doubled and stale result was flagged, except doubled losses.
The estimate of the log-sum-exp varies by 1.2 to 2 nats between samples, and the mean loss is 2.3 to 2.7. No threshold separates these.

So when the baseline's spread shows that a doubling would get no flag, every share of the last stage is audited, at any fraction. A flag
for each result would have added an auditor at the default fraction too. See `test_losses_are_audited_if_the_statistics_would_miss_a_doubling`.

## Honest uploads

The checksum assumed that each column of a matrix has noise in proportion to its own size. The codec spreads a massive channel's noise over its
whole block, so the residual had up to 49 times the predicted energy, against a limit of 4. With each block's energy, the largest of 48 ratios is 3.1.
See `test_true_gradient_with_a_massive_inner_channel_is_confirmed`.

## What remains

If *all* workers of the first stage send constant, random or doubled activations, those are no violations, and neither are the last stage's input
gradients or doubled losses. Only the checksum stops such a stage, and it does not involve the losses.

**Cost.** A lower `audit_fraction` saves nothing at such a model's last stage.
