# Rebalancing

With 4, 0 and 4 live workers the run stalled, and a stage that lost a third of its workers slowed all
others. A `Rebalance` record now moves workers, with their strikes and failures.

`python -m benchmarks.goodput.rebalancing`, with 4 steps in flight, AdamW and emulated home links. Goodput
is in microbatches per virtual second, over 24 steps before and after stage 1 loses a third of its workers.

| Stages × workers, microbatches | Seed | No moves | Uniform draw (chosen) | Reserve workers first |
|---|---|---|---|---|
| 4 × 30, 256 | 0 | 910 to 694 (76%) | 934 to 846 (91%) | 934 to 731 (78%) |
| 4 × 30, 256 | 1 | 1,067 to 772 (72%) | 777 to 841 (108%) | |
| 4 × 30, 256 | 2 | | 947 to 1,123 (119%) | |
| 16 × 12, 96 | 0 | 329 to 278 (84%) | 229 to 233 (101%) | |

These are single runs with short windows. Runs without moves pin their workers, and so put other links
into each stage; compare ratios, not columns. The lower starting values are not caused by moves: traces of
three of the unpinned runs had no move and no refusal. The full 16 × 30 shape was not run.

- Moving reserve workers was the first plan, and gained almost nothing. They are the slowest links of
  their stage. Preferring them would also let a worker ask for a move by being slow.
- A move waits until no attempt is open and every verifier has reported since, so the record includes the
  last attempt's strikes. A strike from a shadow share that ends between that report and the move stays
  with the old stage.
- A worker's absence does not count while its stage is loading. Otherwise a verifier's restart would
  empty its stage.
- A suspect does not move. A hostile worker can therefore stay where it is, at the cost of a strike every
  50 attempts, but it cannot select a destination.

## Workers of release 0.3.0

Its ledger does not say whether an invitation named a stage. We first treated all its workers as pinned,
so an upgraded run never rebalanced. Treating all as unpinned would undo `invite --stage`. A worker
presents its invitation at every join, so the verifier now reports one that names no stage, and the
coordinator appends an `Unpinning` record, once for each worker.
