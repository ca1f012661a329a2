# A worker or a refusal cancelled a held-out measurement

The first was known from [the design](held-out-loss.md). An independent model tester of honest runs found the second:
with workers being killed, 3 of 200 measurements were missing, and one was taken twice.

**Cause.** Only the attempt that was planned as a multiple of the interval carried the samples.

**Fix.** An attempt carries them if its interval has no committed measurement, and no open attempt has one. A worker
can still delay a measurement, at the price of a strike or a backoff each time.

**Cost.** If a held-out sample always fails a check, every step repeats the forward passes.

**Test.** `test_suppressed_held_out_loss_is_measured_in_the_next_step` in `tests/testing/test_hostile_minority.py`.
