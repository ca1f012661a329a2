# A planted bug reached the weights only for some routings

**Found by** CI, where `test_planted_bug_is_caught[flush_small_gradients]` did not raise, after it had passed in every earlier run.

**Symptom.** The test sets the smallest values of each worker's embedding gradient to 0, and expects the [comparison with one process](equivalence-test.md) to fail. On two busy cores, the comparison passed in 4 of 14 runs.

**Cause.** The bug acts on a share, and the weights depend on the sum of the shares. It matters where it turns the first gradient of a row's value into 0, because AdamW's first direction is the sign.
With two workers, one value of step 0 carried the whole test, and only if one share held all occurrences of its token. The routing follows the timing.

| Values of step 0 that became 0 in the sum | Runs | Error of the weights' change; the limit is 3e-4 |
|---|--:|---|
| 1 | 7 | 8.9e-4 to 1.0e-3 |
| None | 7 | 3.1e-4 in three, and below the limit in four |

**Options.**

| Option | Result |
|---|---|
| Also require each value of the embedding's gradient to be within the rounding allowance, 2e-3 of its row's RMS | I expected a wide margin. The bug gives 4.6e-3, but right gradients reached 1.5e-3 in 20 runs, so all 19 honest tests could fail now and then |
| Plant a larger bug | The test would show less about the checker |
| **One worker a stage, so that the share is the sum** | Three values become 0. The error was 1.589e-3 in all of 10 runs, to the last digit |

The checker, its limits and the planted bug are unchanged. The other planted bug, a wrong `optimizer.epsilon`, acts on the sum: it gave 8.4e-4 to 8.5e-4 in 10 runs.

**Limit that remains.** The comparison is of the weights, so it passes an error in a gradient's smallest values that moves them by less than 0.03% of their change.
