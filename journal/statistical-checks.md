# Statistical checks beside peer audits

## Problem

The statistics used to evict, so each rule needed exceptions for every honest anomaly: 5,900 lines. With
[peer audits](peer-audits.md), a false outlier costs only a repetition. A false violation still filters
data, and one that hits a whole cohort stalls the run, because the weights no longer change.

Commit `7776db8` has the old checks, and their benchmarks `detector_cost.py`, `upload_cost.py` and
`upload_checks.py`. `wire.py` and `detection/statistical_checks.py` replace those.

## Hand-offs

Two rules and one table of thresholds remain. I recorded the features of 400 random runs of 80 steps and of
6 SmolLM2 runs, with learning rates up to 30, spikes, degenerate data and baselines up to 4 steps old.
A grid search chose the widening terms. The thresholds are at least 1.25 times the worst honest cohort's
median. Of 1.6 million honest results there, 3 were violations.

| Tried | Result |
|---|---|
| Weight change relative to the median weight | No threshold separated anything. Diverged weights are so large that a step looks small, while a slope moves by 25. With the divisor capped at `hidden^-0.5`, and the centers' movement counted as spread, 95% of hostile middle-stage cohorts were beyond every honest one. |
| "Drop outliers if they are most of the cohort" | Not built: 2 of 3 honest results can be outliers on different features. Only the baseline rule counts a majority. |
| No baseline rule at the first stage, where an honest slope went from 1 to 11 | Three hostile workers committed constant activations in 20 of 20 attempts. Such jumps need a log gain above 2.5, so the rule now applies below 2. |
| A baseline rule for the gain | A huge output raised its own standard error, and so its threshold. The checksum refutes it anyway. |
| Loss thresholds that ignore the size of the logits | 238 honest violations, nearly all in extreme runs. |
| No outlier enters the baseline | An honest run on memorized data stalled at step 83. The whitening never learned one of two kinds of sample, whose slope drifted from 1.5 to 2.7. With reproduced outliers included, it ran 220 steps without a violation, and honest outliers fell by about 40%. |
| The loss rule at any correlation | 1 of 60 fresh extreme runs had a cohort of violations, at a loss of 70 and a correlation of 0. The rule now needs 0.3. |
| A cohort's spread measured from its lower median | At `audit_fraction = 0`, 2 of 80 runs with one hostile worker in three committed wrong losses. Only two workers had shares, so the lower median was the attacker's correlation of 0.36, and the spread was 0.36 too. Measured from each worker's nearer median: 0 of 320 runs on four seeds. Honest outliers among 4 workers rose from 0.6–1.8% to 0.7–3.7%. |
| Widening the loss thresholds by the cohort's median input | 58% of hostile cohorts against 48%, but ten times the honest flags. Not used. |

Ablation, as percent flagged with one hostile worker / violations with all hostile
(`statistical_checks.py usual --seeds 0 24 --steps 41 --without FEATURE`):

| Without | Where it matters most | With | Without | Decision |
|---|---|--:|--:|---|
| Slope | Stale activations, first stage | 94 / 81 | 79 / 0 | Kept |
| Gain | Doubled activations, first stage | 98 / 81 | 90 / 81 | Kept |
| Worst error | One negated token, last stage | 61 / 0 | 41 / 0 | Kept |
| Mean error | The same, first stage | 74 / 0 | 66 / 0 | Deleted: it caused up to a third of the honest outliers |
| Update size | No column changed by more than 0.5 | | | Kept: only it exposes a skipped stage, whose slope is 1 |
| Correlation | Random losses | 96 / 52 | 10 / 8 | Kept |
| Normalizer | Zero losses | 100 / 60 | 100 / 48 | Kept |
| Loss deviation | Zero losses | 100 / 60 | 99 / 60 | Deleted |

Total gain, novelty and the radial component served deleted rules, and went without an ablation.

## Uploads

One regression on a range of channels replaces the probes, the scale and loss identities, and the tests
for staleness and repeats. It takes 0.23 core-seconds for 440M parameters and a share of one microbatch.

| Tried | Result |
|---|---|
| All tokens' rounding errors counted as coherent | 26% of honest middle-stage uploads were outliers. Giving each token a phase that depends on its value leaves only equal tokens coherent: 10%. Counting the rounding as a bias of its squared size: 1 to 4%. |
| A standard error from the residual alone | 6 violations in 12,792 honest uploads, all in diverged runs. If one block dominates, its noise changes the slope and leaves no residual. With the codec's noise as a floor, none in 15,288, and the largest excess over 5 errors was 0.03. |
| A violation at a distance of 0.5 | Doubled hand-offs give a slope of exactly 0.5, and a hostile first stage committed them for ever. Now 0.1. |
| A violation for a large residual | Honest residuals reached 13 times the noise's energy, and 10 times on SmolLM2. I expect more with larger massive activations, so it is only an outlier. |
| The regression on every upload | 0.31 of the 0.5 CPU seconds that a `home` verifier spent on detection in a step. Fully audited uploads now skip it once one has passed. |

### Thresholds of the checksum

The verifier evaluates the checksum on 64 secret channels, or 128 at the last stage and from hidden size 512.
It regresses the upload's side on the hand-offs' side, whitened by both codecs' noise.

| Result | Condition |
|---|---|
| Confirmed | The slope is within 0.02 plus 5 standard errors of 1. That distance and the error are below 0.2, and the residual has under 4 times the noise's energy |
| Violation | The slope is beyond 0.1 plus 5 standard errors |
| Outlier | Anything else |

## Not solved

A last stage without an honest worker can report wrong losses. Once one such cohort passes, it becomes
the baseline. No identity ties the losses to the gradient more tightly than the unknown softmax entropy.
Noise of 1,000 times the norm is only an outlier, because its standard error is as large.
