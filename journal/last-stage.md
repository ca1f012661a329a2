# Dropping last-stage results without evidence

Two attacks committed wrong data at the last stage. The eviction rules had to stay as they were, so
the only option was to drop microbatches sooner. [Second opinions](second-opinions.md) have since
replaced the slope filter and closed the loss gap. Commit `7e82538` has the code that is described here.

## Doubled input gradients

The missed share had a median slope of 0.87, against 0.47 for its peers and 0.51 for the baseline.
The share fence needs 80% of the slopes outside it, and three of twelve were near 0.75.

The filter compares a share's median slope with the larger of the peers' median and the baseline.
The sweep has 18 cases: seeds 0 to 2, and start steps 10, 25, 30, 35, 45 and 70.

```
python benchmarks/detection/attack_matrix.py --set model.stage_count=2 --set model.layer_count=2 \
    --set training.microbatch_count=128 --seed 0 --start-step 30 \
    --attack scale,factor=2,target=input_gradient,count=4,stage=1
```

| Option | Corrupt hand-offs committed | Cases with any | Most attempts to evict |
|---|--:|--:|--:|
| No filter | 138 | 9 | 9 |
| Drop at the backward seal | 12 | 2 | 1 of 72 attackers remained after 12 |
| **Reject the upload** | 9 | 1 | 7 |

A share that is dropped at the seal is never uploaded, so the checksum gathers no evidence. Rejecting
the upload after the checksum costs a reduce round instead. The remaining case starts at step 10.

A fixed ratio of 1.45 dropped 3 microbatches in a calm run of 60 steps. The limit is therefore
`1.35 + 0.35 / sqrt(n)`, and wider for repetitive samples.

| `clean_run.py` with disturbances | Steps | Dropped by the filter | All flags |
|---|--:|--:|--:|
| `micro`, 4 × 30 workers, seed 0 | 440 | 27 | 0.064% |
| `micro`, 4 × 30, seed 10 | 457 | 0 | 0.016% |
| `small`, 4 × 30, frequent spikes and data changes | 330 | 0 | 0.009% |
| `tiny`, 4 × 4, the same | 529 | 0 | 0 |
| `micro`, 16 × 8, the same | 197 | 0 | 0 |

No worker was evicted, no attempt was refused, and all rare samples were committed. Three calm runs
of 60 steps flagged nothing. Seed 0 was used to choose the limits.

## Constant and random losses: not fixed

These figures are for simulator seeds in which the last stage has one such attacker. They need
`_LOSS_ATTACKS = _ATTACKS` in `testing/simulator/scenario.py`. A sample has 16 tokens.

| Option | Seeds that commit a wrong loss |
|---|--:|
| No filter | 77 of 100 |
| Drop a sample with a low correlation and a large residual (loss plus alignment), and the next share of a worker with a positive `outliers` score | 18 of 200 |
| Limits from a grid search, and no rule without a baseline | 36 of 200 |
| Those limits, peers alone at step 0, and a CUSUM of each worker's dropped shares | 7 of 200 |

The last option flagged at most 0.11% of honest microbatches on the runs used to tune it. On other
seeds it flagged 0.43% (`small`, 4 × 30), 0.97% (one worker a stage) and 1.05% (the disturbance test
in `tests/testing/test_attack_matrix.py`), against a target of 0.2%. It was discarded.

No limit on these features removes all the misses. Sixteen unrelated losses can correlate with the
alignments at 0.75. In three seeds all features looked honest, probably because the attacker repeated
its own losses for a sample that was queued again.

Corrupt weight gradients that are committed before the eviction were not examined.

## A repeated tensor that meets its own sample

Two of 10,000 simulator seeds (3194 and 8843) committed a wrong activation at the first stage. The
attacker repeated one of its own outputs for every task. That sample had been queued again, and came
back to the same worker, so the repeated tensor was only one step old and 6% wrong. It passed, while
the rest of the share was 130% wrong and flagged. Comparing digests across steps would also drop honest
duplicates at a small learning rate. The filter now rejects what remains of a mostly flagged share.
That fixed 3194. In 8843 only one of four results was flagged, after two shares that were flagged
whole, so the filter also rejects a share with any flag while the worker has `outliers` evidence. A
share of one such result still passes; it is a stale tensor, with no deadline.
