# Rollback and retained steps

A rollback is a ledger record, not a truncation: evictions after the step must survive, and attempt
numbers, which decide when a blob is garbage, must keep increasing.

- The record makes all later state garbage. The leader therefore first has each stage's owner and backup
  hash the checkpoint on their disks. Their cached results can be ten minutes old.
- The detector keeps its strikes and drops its baselines, which describe the discarded weights. Restoring
  the checkpoint's baselines was not built, because stored checkpoints have no detector state.
- Saved ledger states had no data cursor for their checkpoints, and failed the audit's comparison with a
  replay. The saved state has a new key, so an upgraded node replays its ledger once.

## Which checkpoints to keep

A run of 50 checkpoint intervals. At each new checkpoint, the rule deletes the one that leaves the
smallest gap, by its own measure. *Overshoot* is the worst ratio of the steps lost to the steps that had
to be undone. *Gap* is the largest gap as a fraction of the run, from interval 20 on.

| Rule | Kept | At the end | Overshoot | Gap |
|---|---|---|---|---|
| Delete the oldest (before) | 3 | 48, 49, 50 | 16.7 | 0.96 |
| Delete the oldest | 4 | 47, 48, 49, 50 | 12.5 | 0.94 |
| Gap in steps | 4 | 9, 21, 32, 50 | 18.0 | 0.41 |
| Gap divided by age | 4 | 41, 47, 49, 50 | 5.4 | 0.84 |
| Gap in the square root of age | 3 | 33, 43, 50 | 10.0 | 0.75 |
| The same (chosen) | 4 | 17, 35, 43, 50 | 7.0 | 0.61 |
| The same | 6 | 14, 28, 36, 44, 48, 50 | 2.8 | 0.41 |

Dividing by age was the first guess, but with few checkpoints it does not span the run. Six are better
than four, at 40% more disk space for stage state.
