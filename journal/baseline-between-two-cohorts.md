# A baseline between two unlike cohorts

`statistical_checks.py usual --seeds 1017 1018` made 7 of 8 honest losses violations at step 61, with every hand-off codec. That stalls a run.

The data changes at step 60, from random tokens to a Zipf distribution. The last stage then learns the token frequencies in its layer, and its losses stop
following the alignments.

| | Correlation | Mean alignment | Its log deviation | Widening |
|---|--:|--:|--:|--:|
| Baseline before step 60 | 0.81 | -0.01 | -1.07 | |
| Step 60 | 0.62 | -0.44 | -0.49 | 12.9 |
| Baseline before step 61 | 0.71 | -0.23 | -0.78 | |
| Step 61 | -0.13 | -0.28 | -0.89 | 0.5 |

The thresholds widen with the distance of the inputs from the baseline's center. That center was the mean of two unlike cohorts, and step 61 happened
to fall on it, so it counted as usual although no earlier cohort resembled it.

The distance is now at least half of the feature's spread. After a jump, that is the center's distance from either cohort. In a steady run it is
below a typical row's own distance. The hand-offs' input size had the same flaw, and uses the same function.

Rejected without a run: the whole spread as the minimum, which would widen the thresholds of most rows in every step, and a higher `MIN_BASELINE_CORRELATION`,
which would have to exceed 0.71.

Test: `test_inputs_between_two_unlike_cohorts_give_no_loss_violation`.
