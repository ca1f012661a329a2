# Honest runs with random configurations

## Problem

The long runs without attackers use one shape, one learning rate and one corpus. They show that the
detector is safe there, and say little about a user's first run with two workers and other data.

## Decision

`benchmarks/detection/clean_stress.py` runs many short harness runs. A case is a function of its name, and ends
after 400 steps, a time limit (25 s in these sweeps), a false eviction or 30 refusals in a row.

| Profile | Draws |
|---|---|
| `usual` | 2 to 16 stages, 1 to 30 workers, 4 to 64 microbatches, hidden 32 to 128, learning rates 0.0003 to 0.01, any fraction of bfloat16 workers, and up to three of 10 corpora with abrupt switches |
| `extreme` | As `usual`, but each setting is degenerate with probability 0.35: 1 token, hidden 8, 32,000 token IDs, learning rate 1, a spike every 11 steps, a restart in every attempt. Four more corpora, such as one repeated token |
| `attacked` | As `usual`, with one gross or quiet attacker, to find cascade blame |

```
python benchmarks/detection/clean_stress.py --seeds 0 100 --seconds 25 --processes 8 > results.jsonl
python benchmarks/detection/clean_stress_report.py results.jsonl
```

Breadth found more than length. The first 794 cases took seven minutes on 56 cores, and 31 of them
evicted, although nearly the same detector had evicted nobody in 70,000 steps with 480 workers. A trajectory
depends on the processor and on any change of rounding, so a case may fail at another step, or pass.

## Results

Each row has fresh seeds. The counts are of cases, and a stall is 10 refusals in a row. The flag rate includes rejected uploads.

| Code | Profile | Cases | Steps | Evictions | Stalls | Flagged | Cases above 0.2% otherwise |
|---|---|--:|--:|--:|--:|--:|--:|
| 0.2.0 | `usual` | 493 | 132,845 | 6 | 0 | 0.067% | 19 |
| | `attacked` | 497 | 107,532 | 4 | | 0.104% | |
| | `extreme` | 487 | 118,068 | 43 | 15 | 0.381% | 44 |
| Codec signs and hand-off rules fixed | `usual` | 389 | 116,440 | 1 | 0 | 0.020% | 11 |
| | `attacked` | 384 | 90,201 | 0 | | 0.026% | |
| | `extreme` | 387 | 109,077 | 14 | 5 | 0.338% | 41 |
| Upload evidence limited too | `usual` | 324 | 91,753 | 0 | 0 | 0.009% | 3 |
| | `attacked` | 318 | 72,038 | 0 | | 0.032% | |
| | `extreme` | 320 | 85,549 | 3 | 11 | 0.281% | 26 |
| Coherent rounding and memorized ranks (`d5b40f0`) | `usual` | 140 | 41,862 | 0 | 0 | 0.011% | 3 |
| | `attacked` | 136 | 33,511 | 0 | | 0.088% | |
| | `extreme` | 141 | 37,214 | 0 | 1 | 1.273% | 19 |

Most cases of the second group had a trial floor on the scale residuals. About 5% of the first group's
cases failed in the benchmark itself, which wrote a repeated corpus twice, and are left out.

These ran on the code of the third group, unless stated:

| Runs | Steps | Result |
|---|--:|---|
| 174 `usual` cases on degenerate corpora or with 32,000 token IDs | 35,154 | 2 evictions (causes 6 and 7), 1 stall, 0.7% flagged |
| 8 harness runs of 3 x 40 workers with the long runs' disturbances, 5 with ten times the spikes | 69,694 | No eviction; 0.01 to 0.05% flagged, and 0.16% in one of two runs with 30% duplicates |
| 3 runs of `clean_cluster.py`: 2 x 12 and 3 x 1 with ten times the spikes, 3 x 6 with very uneven links | 31,947 | No eviction; at most 0.032% flagged |
| 6 runs of `stagewise local`, 1 to 3 workers a stage: default, constant, random, padded and memorized data | 6,000 | No eviction |
| 251 cases with one worker a stage, on the code of the second group | 248,498 | 3 false loss flags that refuse every attempt. They evicted then, and stall now |

In the second and third groups, all 399 gross attackers were evicted within 20 attempts. One stale
upload was committed, from a stage's only worker at the start of a run (`attacked/102002`).

These ran on `d5b40f0`:

| Runs | Steps | Result |
|---|--:|---|
| The 150 cases that had failed or come near it | 39,665 | No eviction in 48 `usual` and `attacked` cases. Of 102 `extreme` ones, 7 evicted, 27 stalled and 1 raised `OverflowError` in the slope's bias term (`extreme/11009`) |
| 58 `usual` cases on two-symbol data | 14,113 | 2 evictions, 0.36% flagged |
| 57 `usual` cases on one repeated token | 13,659 | No eviction, 1 stall, 3.0% flagged |
| 370 `attacked` cases of at most 70 steps | 21,586 | No false eviction |
| 8 harness runs of 3 x 12 and 3 x 40 workers with the long runs' disturbances, 4 with ten times the spikes | 38,200 | No eviction; at most 0.035% flagged |

There, no gross attacker of 283 committed a corrupt tensor, but three lasted more than 20 attempts
(`attacked/134193`, `134325` and `134339`). The last is a stage's only worker, and was not evicted in
130 attempts: its stale input gradients are violations in one attempt and pass in the retry of the
same samples, which resets the score. One attempt's violations had evicted in 0.2.0.

Those faults [were then fixed](baseline-validity.md), except `attacked/134193`. On `bfdb0a8`, with two fifths
of the cases forced to one worker a stage and 20 s for each:

| Profile | Cases | Steps | Evicted | Stalled | Flagged |
|---|--:|--:|--:|--:|--:|
| `usual` | 167 | 34,437 | 0 | 0 | 0.011% |
| `attacked` | 168 | 18,193 | 0 | 0 | 0.026% |
| `extreme` | 166 | 37,385 | 0 | 2 | 0.32% |

## Causes

| | Symptom | Cause | Change |
|---|---|---|---|
| 1 | The MLP's scale residual is 5 to 10 standard errors high on every worker of a stage (`usual/26`, `usual/32`) | The weights learn the codec's noise; see below | The block signs depend on the seed |
| 2 | Scale residuals in diverged runs | The codec rounds blocks 32 octaves below the largest to zero, which removes one side of an identity | A floor on the variance |
| 3 | A lone last-stage worker is evicted in three attempts of one step (`usual/2014`, `usual/22008`) | A refusal repeats the same loss flags. After a jump, the baseline blends the losses before and after it | Unreviewed flags count once; no loss rules below 0.8 nat; a jump counts as spread |
| 4 | The gate rejects equal losses (`extreme/24`) | One repeated token has equal losses | The rule needs 7 distinct labels |
| 5 | All workers of a middle stage "skip" it (`extreme/1014`, `usual/13010`) | An update can vanish | A skip is an outlier, which reviewers can clear |
| 6 | Uploads are stale or too small on two-symbol data (`extreme/29`, `usual/92028 --corpus bits`) | Equal tokens have equal rounding errors, 10 to 30 times what the slope's bias term allows | Small deviations are no evidence |
| 7 | A rank test evicts on constant data (`usual/91018 --corpus constant`) | At a loss of 2e-5, the last stage's input gradient depends on the precision: a feature was 2.3 against 3.0 | Memorized samples are not ranked |

### The weights learn the codec's noise

The codec multiplied each block by fixed signs `s` before a rotation that depends on the seed. If one
inner channel `k` dominates the gradient of the down matrix, the noise in a quiet column `j` is
`a[r] · s[r,k] · s[r,j] · N[k,j]`. Only the scalar `N` depends on the seed, so the direction over the
rows `r` is the same in every upload. Adam normalizes that noise, and the column's weights take a
random walk along it. The scale identity sums weights times noise, and assumes they are independent.

On one captured gradient and 60 seeds, that sum had 2.86 times the predicted variance for the down
matrix, and 0.95 times for the up matrix. With signs that depend on the seed, `usual/32` ran 120 steps
and `usual/26` 200 with no score above 4. They had evicted at steps 41 and 103. An earlier eviction
of 29 workers on `home` by the same test may have had this cause; that was not verified.

## Failures and rejected options

- I first suspected the period of the sign table. Fixed signs without a period still evicted.
- Ignoring the loss baseline after 25 unreviewed refusals ended the lone worker's stall in a trial.
  It was rejected, because it commits a loss that nothing has checked. A second worker ends the stall.
- With one worker a stage, `clean_cluster.py` waited forever: a disconnection ended after a number of
  steps. It now also ends after 5 s without a commit.

## What remains

- Degenerate runs can still stall, because a retry repeats the samples and the weights: a vanished
  update that no active worker can review (`extreme/102002`), or an upload beyond its noise model
  (`extreme/20040`). Runs at learning rate 1, hidden size 8 or 2 tokens a sample can still evict
  (`extreme/2037`, `6049` and `73003`).
- Two-symbol data evicted in two cases with ordinary settings (`usual/135023` and `usual/135054`, with
  `--corpus bits`). Both are clean with tolerances for few distinct tokens; no fresh sweep of that corpus followed.
- On constant tokens with one or two workers, the last stage's slope cannot be measured and the
  reference norm stops following. Up to 25% of microbatches were rejected, and training continued.
- The harness encodes several uploads as one vector, so they share the codec's range of scales. That
  probably causes the stall of `extreme/21032`, and cannot happen on real processes.
- No case starts from a pretrained checkpoint or is wider than 256 channels.
