# Second opinions

## Problem

Statistics alone left these gaps, and [tighter limits](last-stage.md) closed none of them:

| Attack | Result |
|---|---|
| Constant or random losses on 16-token samples | Committed in 77 of 100 simulator seeds |
| Doubled input gradients at the last stage | Committed in 1 of 18 cases, and up to 9 attempts to evict |
| 0.5% drift | 135 of 144 evicted within 20 attempts on activations, 110 on input gradients |
| 2% zero-mean drift on input gradients, a label backdoor, losses 10% too low | Never evicted |

A statistical test compares a result with *other samples'* results, so the variation of the data is
its noise. Comparing two workers' results for the *same* sample removes that noise.

## Options

| Option | Verdict |
|---|---|
| The verifier evaluates the head for a few tokens | Rejected: verifiers recompute no work |
| The last stage also returns its final hidden state and the log-sum-exp | Not built. The log-sum-exp is as easy to forge as the loss, and the stage's upload doubles |
| Every loss is computed twice | Not built. It covers one stage and one direction |
| Random spot checks | Not built. Disputes cost the same, and reach a visible attacker sooner |
| **Other workers repeat a result once the statistics suspect its sender** | Built |

## What counts as a difference

Relative to each token's norm, with `int8` hand-offs, for hidden sizes 16 to 576:

| | RMS | Worst token | Mean over tokens |
|---|--:|--:|--:|
| bfloat16 against float32, typical | 0.1 to 1.4% | 0.5 to 3% | 0.02 to 0.25% |
| The same, worst seen | 5% | 14% | 0.88% |
| 0.5% drift | | | 0.5% and more |

Drift hides in the RMS, because it only dithers the `int8` rounding, but the mean over tokens shows it.
A fixed tolerance would have to cover the worst row, which comes from padded samples, massive
activations and the last stage. That error persists while the weights barely move, and a hostile
neighbour can look for such inputs.

So a reviewer repeats the task in **both precisions**, and their difference is the unit. This doubles
the traffic of a repetition, and needs no knowledge of the model or of the accused's device.

To imitate other devices, I perturbed bfloat16 inputs by 0.03%, and separately the weights before
rounding. That gave 18,360 honest results from five models, degenerate samples included.

| Tolerance | Honest results contradicted | 0.5% drift contradicted |
|---|--:|--:|
| 2 × the rounding + fixed floors | 29 | 91 to 99% |
| A margin by the number of *distinct* tokens, since equal tokens share one rounding error | 4, without the hidden-256 model | 92 to 99% |
| **That margin added in quadrature; 3 × for the RMS and 5 × for the worst token** | 0 | 95 to 100% |

## Who is right

Two reviewers that agree are both hostile in up to a quarter of the draws, so each such vote is worth
about one nat, and an eviction would need 20 of them. Instead, one contradiction makes *all* active
workers repeat the result. More than a third of the enrolled workers include an honest one, so the
evidence no longer depends on the draw. A quorum relative to the active workers was rejected: 8 fast
attackers can be half of those.

Judging reviewers by their repetitions was rejected too, since a worker can tell a repetition from a
task. An outvoted reviewer is only asked last, and gets a dispute about its own results.

## What opens a dispute

Forced into every simulator seed, constant or random losses were committed in:

| Rule | Seeds |
|---|--:|
| None | 77 of 100 |
| A share whose median correlation with the alignments is not significant | 6 of 400 |
| Also a share with one poorly correlated sample. A repeated tensor is right for one sample of two | 3 of 400 |
| Also two results in place of one, ordered by their standard errors, and a drop while no reviewer is active | 0 of 500 |

In two of the last three failures, the least correlated sample had one distinct label. Its losses were
all equal, so noise with their moments was correct. In the third, the attacker alone had reconnected.

For the other stages, a CUSUM of each worker's mean rank opens the dispute.

| Version | Repetitions per microbatch and stage, without attackers | Effect |
|---|--:|---|
| Ranks against the uniform distribution | 0.55% | Forged linear updates: 4 of 48 evicted in 40 attempts |
| Ranks standardized within the cohort | 1.4% | They are disputed too |

The first version was a wrong guess: the rounding tolerances push every rank towards the middle, so a
worker that looked ordinary was almost never disputed.

## Smaller steps

| Change | Gain |
|---|---|
| Disputes in place of the slope filter | 0 of 18 cases commit a doubled gradient. The filter had dropped 1.7 to 5% of honest microbatches when shares were 1 |
| Flagged results are disputed too, and three gross contradictions evict | Those 72 attackers: from 3 to 9 attempts, to 1 |
| A result at 60% of the tolerance is followed up; a lower threshold at the last stage | 0.5% drift on input gradients, 4 stages: from 7 of 9 in 20 attempts, to 9 |

## Faults that an independent review found

| Fault | Fix |
|---|---|
| With 2 workers, one that lies only as a reviewer won every vote 1:0, and 9 of 60 attempts committed | A small majority may drop only 10 shares of a worker: 39 of 60, and all later ones |
| 8 liars of 30 were never outvoted, because the rule asked for a quorum of confirmations. They caused 83 repetitions a step | A simple majority outvotes |
| 7 colluders left 10 honest reviewers, one short of the quorum | 9 votes always drop the share and back the worker off |
| The deadline of a repetition decayed while none was asked for, so honest reviewers of SmolLM2 were late | A peak decays only after a new sample |
| Repetitions queued behind early uploads, and cost up to 1.3 s on `home` | They are sent first, and to idle workers |

## False flags that repeat

Two of three attack-free runs of 50,000 steps (2 stages, 12 or 16 workers, 4 microbatches) evicted 9
and 4 honest workers, at steps 27,950 and 23,021. The second also stalled for 490 attempts.

In both, the loss fences flagged 3 of the step's 4 samples, once after a loss spike. The attempt was
refused, and the next one had the same samples and the same weights. So the same flags fell on other
workers, again and again, while the strikes assume independent flags. Disputes would have withdrawn the
strikes, but a refusal cancelled them. The harness settles disputes at once, so it hid that, and with
32 or 256 microbatches a few flags never refuse an attempt.

| Option | Verdict |
|---|---|
| No evidence from a sample that was flagged before | Rejected: the stall remains, and an attacker that causes refusals is never evicted |
| Pass a sample that two workers score alike | Rejected: two colluders suffice |
| Replace the flagged samples | Not built: a refusal would have to change the data cursor |
| **A refusal waits for the disputes, and a result that reviewers reproduced passes next time** | Built |

A test that flags every loss evicts honest workers without this change, and commits with it.

Five runs with ten times as many loss spikes then evicted two more honest workers in 131,000 steps. At
the first stage, three single results within four steps were violations, such as a slope of 10 against 1.65. An end
stage's violations are only far outliers, so reviewers can now withdraw those too. Ten such runs,
105,000 steps in all, then evicted nobody. At the earlier rate they would have evicted one or two, so
that is weak evidence; the unit test shows the mechanism.
