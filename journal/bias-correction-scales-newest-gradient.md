# AdamW's bias correction also scaled the newest gradient

Found by an independent model tester of histories under faults.

**Symptom.** Step 0 moved the parameters that use AdamW by 3.7 times the learning rate in `status`, and by 15 times with `beta1 = 0.99`.
Changing `beta1` to 0.9999 at step 40 took one run's loss from under 3 to 68.

**Cause.** The step divided the mixture of the momentum and the newest gradient by `1 - beta1 ** step`. Only the momentum is biased,
and by that amount only if `beta1` never changed.

**The attempt that failed.** A field `first_correction` of `StepScalars` corrected only the momentum. That left the fault after a change of `beta1`,
and was undone when it raised the losses below.

**Fix.** The correction is part of the decay, so the stored moment is always a weighted mean of the gradients. For a constant `beta1`, that equals
the textbook's corrected moment. Update logs hold their coefficients, so stored runs replay unchanged. A run that is upgraded in its first 100 steps
continues with a slightly low momentum, which decays.

**Cost.** The large first steps helped short runs. These are validation losses of single-process runs of
2 layers of the `tiny` preset, for 1,000 steps of 16 microbatches, as means over seeds 0 to 4:

| Optimizer | 0.4.0 | Corrected |
|---|--:|--:|
| Muon, the default | 1.542 | 1.546 |
| AdamW with its documented rate and warm-up | 1.969 | 1.975 |
| AdamW with Muon's rate and warm-up | 1.869 | 1.957 |

A warm-up of 5 or 10 steps in place of 20 returned Muon to 1.541 and 1.544 on four seeds, which is within the seeds' spread, so the default stays.

With compression and four steps in flight, the loss did not change. `convergence.py` with 2 layers of hidden size 128, 32 microbatches and three `int1` uploads
gave 1.479 both before and after, as the mean of three seeds. Dense Muon went from 1.397 to 1.395, so the gap of that shape went from 5.8% to 6.0%. Seeds differ by 1%.

**Test.** `tests/training/test_bias_correction.py`.
