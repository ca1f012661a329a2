# Honest losses were violations in the first steps of wide, shallow models

**Found by** `benchmarks/detection/shape_sweep.py`, after a model tester had lost one attempt at a hidden size of 4,096.

**Symptom.** With a hidden size of 256 or more and a first stage without layers, step 0, 1 or 2 could stall as `diverged`. On separate processes, one such run refused 19 attempts in a row.

**Cause.** The rule for losses assumes that a label's logit follows the stage's input. Here the input is [a small fraction](wide-last-stage.md) of the final stream, so the verifier sees little of each logit.
At step 0, the unseen part moved the normalizer by up to 1.3 nats. One step that teaches the labels' frequencies moved it by 1.2, and the correlation from 0.69 to −0.54.

**Fix.** The bound f on that fraction now applies at every step. The thresholds widen by 3 × (1 − 2f²) if that is positive, and below 0.3 the correlation is not checked, as was already so at step 0.
The bound follows from the shape and the input, so the last stage's workers cannot change it.

The largest distance of a cohort's losses from the baseline, as a fraction of the threshold, in 164 runs of up to 12 steps. All but 4 were drawn from wide, shallow shapes, and all served to choose the fix.

| Option | Runs with a violation | Largest distance |
|---|--:|--:|
| Before | 6 | 2.11 |
| The widening | 0 | 0.66. One of 25 further seeds still failed, on the correlation |
| The widening, and no correlation below 0.3 | 0 | 0.50. None of 175 further seeds failed |

A wider first baseline that decays was rejected on paper: one run came to 0.98 only at step 4.

**Cost.** In these shapes, a last stage of only attackers that recognizes the known losses can shift the mean loss by up to about 3 nats, where it was 0.8. That changes no weight.
A doubled loss at step 0 was still 1.66 thresholds away or more, except in one run with 16 tokens.

**Test.** `test_p9_losses_that_the_last_stage_dominates_are_no_violations`.
