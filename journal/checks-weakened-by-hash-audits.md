# Checks that became weaker with hash audits

A review compared each check of 0.5.0 with its successor, and planted a bug wherever the successor looked weaker.

| Check | How it had become weaker | Planted bug that it missed | Now |
|---|---|---|---|
| The simulator's reference | It computed gradients with the workers' own executor, and no longer with autograd | Every weight gradient times 1.1 | It also compares with float64 autograd |
| The simulator's progress | The operator presented a receipt in every stall for receipts | Workers discard their receipts | Only before a first commit, after a restore, or while half of the last commit's workers are down |
| `check_served_weights` | Any single input that was no hand-off counted as a probe, and so did a first stage's training tokens | Such a task on old weights | Tokens of a committed sample are no probe |
| `measure_blocks` | Its tests were deleted with those of the tolerances, although the magnitude check uses it | | Restored |
| Held-out samples | No test required consecutive tokens | | Over 90% of the pairs must be |

## The autograd tolerance

The first guess was 1e-2, since the executor's tests stay below 1e-3. But in seeds 0 to 23, the largest relative error of a stage's
gradient was 8e-4 to 5.2e-3, with three seeds above 4e-3. Thousands of seeds would probably exceed 1e-2, so the tolerance is 5e-2.
The moments are still compared with one process's exact passes, at 1e-4.

## Left as they are

- The executor's tolerance rose from 1e-5 to 1e-3. The largest measured error is 7e-4.
- A memorized token's loss has an absolute tolerance of 1e-7, which is about its size. Its gradient keeps 1e-5 relative.
- A worker without a strike may get a probe on old weights, because one that lags behind needs it.
