# AdamW's bias correction also scales the newest gradient (open)

Found by an independent model tester of histories under faults.

**Symptom.** Step 0 moves the parameters that use AdamW by 3.7 times the learning rate in `status`, and by 15 times with `beta1 = 0.99`.
Changing `beta1` to 0.9999 at step 40 took one run's loss from under 3 to 68.

**Cause.** The step divides the mixture of the momentum and the newest gradient by `1 - beta1 ** step`, although only the momentum is biased.
The gradient's weight is therefore `gradient_fraction / (1 - beta1 ** step)`. At the defaults, that is within 5% of its setting after 60 steps.

**The attempt that failed.** A field `first_correction` of `StepScalars`, 1 in old update logs, corrected only the momentum. The test passed,
and stored runs replayed. But the defaults were tuned with the old formula, and the validation loss became worse. These are single-process runs of
2 layers of the `tiny` preset, for 1,000 steps of 16 microbatches, with seeds 0, 1 and 2:

| Optimizer | As released | Corrected |
|---|---|---|
| Muon | 1.533, 1.552, 1.542 | 1.538, 1.555, 1.546 |
| AdamW | 1.899, 1.863, 1.857 | 1.932, 1.995, 1.992 |

A loss up to 7% higher is worse than the fault, and the gap to dense Muon must not widen, so the change was undone. A fix needs the warm-up and
`beta1` tuned again.

**Test.** `tests/training/test_bias_correction.py`, which is expected to fail.
