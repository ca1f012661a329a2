# `attempts_to_evict` was too low

An independent model tester of hostile workers found values of 1, 0 and −1 in `summary.json` at 8 steps in flight,
where five strikes needed five attempts. The harness had the same error, and hid it with a lower bound of 1.

**Cause.** The count ended at the number of attempts that had *ended* at the eviction, while the strikes came from newer,
open ones. It also began at the attempt that was attacked first, although an older one could be attacked later.

**Fix.** The evidence names the newest attempt that had sent the worker a task, and the count runs from the oldest attacked
attempt to that one, or to the eviction if that is later. Earlier figures in this journal are too low by up to the depth.

**Test.** `test_p4_gross_attackers_are_evicted_with_or_without_a_suspension` in `tests/testing/test_probation.py`.

**Cost.** One more field in the evidence. The reported counts are higher. It was not measured.
