# An honest change of gain stalled the run

Found by `clean_stress.py`, and by an independent model tester of the connectors.

## A spike, or new data

`extreme/3246` stayed `diverged` at step 86. A learning-rate spike had raised the first stage's slope from 1.02 to 2.06, and its gain
2.2-fold. The [probe](memorized-data.md#ending-the-stall) refused any gain beyond √2, because a hostile stage can double both sides of the checksum.
In 200 more runs with spikes and data changes, without nodes, one cohort was violations: the same case, after a data change.
`usual/3096` ran 483 steps on 0.4.0 without its stall, so its cause is unknown.

| Option | Verdict |
|---|---|
| Allow more gain when the weights have changed | Not enough: in the data change, they had moved by 3%. |
| An identity that is not homogeneous in the results | I found none that needs no pass. |
| Divide the result by the change of gain, and ask the baseline's predictor | Built, and removed. The honest result of the data change was 3.5 times further off than a multiple of the usual one. But the sender controls that distance. |

An independent model tester of the numerical checks broke the third option. All three workers of a stage tripled their activations and
output gradients, and negated one token. After five refusals, 20 of 20 steps committed. 0.4.0 stalls there. A stall is the lesser harm,
so the probe refuses every gain beyond √2 again.

**Not fixed:** an honest change of the gain or of the losses, or an anomaly at step 0, stalls until a rollback. A stage of
attackers sends the same bytes, so no rule can both commit the one and refuse the other. For the losses, a probe could compare their
differences with the input gradient. It was not built, because it would admit any constant offset.

## Step 1 of a checkpoint

Imported models had step 1 refused at the first stage. The slope is measured after whitening, and the first cohort has no whitener. On
SmolLM2-135M it was 0.14 without one, and 1.07 with one. The first baseline takes its slope from the same rows, measured again with their own whitener.

## Zero embeddings: not fixed

If a sequence starts with a zero embedding, that token stays zero in every layer, and each norm multiplies its gradient by `1 / sqrt(epsilon)`.
With random weights it grew about tenfold in each layer, to 2e6 after six. The gate drops gradients above 2²⁴, which protects the earlier stages
from overflow. A higher limit would buy only a few layers, since the true gradient of a deep model exceeds float32.

## Tests

`test_stage_cannot_hide_a_scaled_activation_behind_one_changed_token` and `test_first_baseline_of_a_checkpoint_fits_the_next_step`. Expected to fail:
`test_honest_run_recovers_from_a_change_that_looks_like_an_attack` and `test_deep_model_with_zero_embeddings_trains`.
