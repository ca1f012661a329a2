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

## A second attempt, also removed

Commit da38389 replaced the limit on the gain by two checks that are not homogeneous in the results. The probe then covered the losses and step 0 too.
Every honest test case recovered, and `extreme/3246` ran all 140 steps, where it had stalled at step 86. Independent model testers broke both checks on real processes.

| Check | Honest results | Attack by a whole stage |
|---|---|---|
| A [known answer](stage-of-only-attackers.md): a middle stage returns an input of size 2⁴⁸ unchanged | Passed | Scale by 2 to 1,000, and clamp to 2⁴⁸. After 2 refusals, every step committed. |
| At the first stage, the slope of the embedding gradient on a random output gradient, which is the Jacobian's mean diagonal | 0.92 to 1.01 through the spikes of `extreme/3246`, but 0.62 in SmolLM2's middle stages | Scale by 1,000, keep the true embedding gradient, and move the checksum's missing term into `up_proj`. After 1 refusal, every step committed. |

The verifier knows the answer only for degenerate inputs, which a worker recognizes. Every other check without a pass is a set of linear constraints on the
upload, which has far more values than constraints. So each appeal that ends the honest stall also admits an attack that is refused without it.
The probe at step 0 was removed for the same reason. The repair was `stagewise rollback`, and is now [a waiver](baseline-waiver.md).

## Step 1 of a checkpoint

Imported models had step 1 refused at the first stage. The slope is measured after whitening, and the first cohort has no whitener. On
SmolLM2-135M it was 0.14 without one, and 1.07 with one. The first baseline takes its slope from the same rows, measured again with their own whitener.

## Tests

`test_stage_cannot_hide_a_scaled_activation_behind_one_changed_token` and `test_first_baseline_of_a_checkpoint_fits_the_next_step`. Expected to fail:
`test_honest_run_recovers_from_a_change_that_looks_like_an_attack`.

## Cost

The honest stall remains. The fix of step 1 measures the first cohort twice. It was not measured.
