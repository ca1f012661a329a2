# Honest violations on memorized data

## Problem

On real processes, 1 of 11 honest runs on 64 memorized tokens refused step 245 as `diverged`: the last
stage dropped all 32 microbatches. The rule was not logged. A refused attempt changes neither the weights
nor the baseline, so such a stall could last for ever.

I recorded the features of 80 such runs of 400 steps in one process, with up to 4 steps in flight, and of
80 `usual` configurations of `statistical_checks.py`. The guess was the last stage's slope alone. Four
rules were at their limits, and three runs had a cohort of violations, none of them from that slope.

| Rule | Worst cohort, as a fraction of the threshold | Cause | After, on 80 new seeds |
|---|--:|---|--:|
| The losses' correlation | 1.21 | The softmax saturates. The correlation is 0.55 in a small spike, and 0.16 after it | 0.37 |
| The first stage's slope | 1.06 | It moves from 1.26 to 1.89, just below the log gain of 2 at which the rule ends | 0.69, on all 160 seeds, which chose the fix |
| A middle stage's gradient slope | 1.02 | One token has 98% of the gradient's energy, in every sample | 0.27 |
| The last stage's gradient slope | 0.99 | The same | 0.54 |

## Thresholds

The cost is in percentage points of violations when all workers send constant, random, doubled or stale
results, in the `usual` configurations.

| Rule | Option | Worst cohort | Cost |
|---|---|--:|--:|
| Last stage's slope | Widen by the change of the reference's size | 0.50 | 1.7 to 2.4, and a new stored feature |
| | Off below a mean loss of ln 2 | 0.33 | 0 to 0.5, but from 70% to 5% on memorized data, and no help at a middle stage |
| | A standard error of at least `1 / n`, for `n` effective tokens | 0.44 | 6 to 11 |
| | **At least `2 / n²`** | 0.53 | 0.6 to 1.7, and from 70% to 50% on memorized data |
| Middle stage's gradient slope | **The same** | 0.26 | 1.7 to 1.8, and from 100% to 74% on memorized data |
| Correlation | Off below a mean loss of 0.1 | 0.89 | 0.1 |
| | **Off below ln 2** | 0.22 | 0 to 1 |
| First stage's slope | Off above a log gain of 1.5 | 0.11 | 1.9 to 2.3 |
| | Widen by three times the center's distance from 1 | 0.75 | 0 to 0.4 |
| | **Widen by the log gain's excess over 1** | 0.69 | 0 to 1.2 |

The upload checksum still covers the hand-offs that these rules now pass. 0.3.0 had no loss rule below
0.8 nats. The rewrite of the statistics had lost that.

## Ending the stall

No threshold holds for every honest model: a slope depends on the stage's Jacobian, which the verifier
does not compute. I found no exact reference. So a violation needs an appeal.

| Option | Verdict |
|---|---|
| Commit violations that peers reproduce, or widen after each refusal | Rejected: a stage of attackers passes too |
| Turn a cohort of violations into outliers that need the checksum | Not built: corrupt hand-offs would stay untainted at the other stages |
| A known answer: a pre-norm stage returns a huge input unchanged | Not built: an attacker recognizes it, and the first stage has none |
| The checksum alone | Not enough: it holds if both of its sides are doubled or negated. A test shows that |
| The checksum and a limit on the gain | Built first. A review found that a forger with two colluding auditors could widen the baseline |
| **After the refusal, repeat one violation with an upload. If the checksum and a quorum confirm it, and its gain is within √2 of the baseline, widen the spreads** | Built |

A middle stage's input gradient needs no limit on the gain, because the activation fixes the scale. The
probe has one microbatch, so that a right result cannot hide a wrong one in the same upload. With a slope
center that is 3 too high, all four kinds of hand-off recover after one refusal.

Three honest anomalies would still stall the run: in the losses, which the checksum does not involve, at
step 0, and in the gain of an activation or of the last stage's input gradient. They look exactly like
attacks. A rollback resets the baselines.

## Result

On real processes, seeds 1 to 8 of `cluster_attacks.py regression/memorized_data` each committed 400 steps
without a refusal or an eviction, so none needed the probe. On 60 configurations that no threshold was
tuned on, violations from a hostile stage fell by about 1 point at most.

With one hostile worker of two, `small_stages.py` evicts 69 of 80, where it had evicted 77. With the
changes to the statistics disabled it evicts 70, so most of that has another cause, probably the quorum rules.
