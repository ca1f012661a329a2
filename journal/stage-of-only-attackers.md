# A stage of only attackers commits wrong results (partly fixed)

## How it shows

`small_stages.py` found it. With 3 of 3 workers hostile and `audit_fraction = 0`, 13 of 80 runs commit something wrong: 7
losses, 5 earlier weight gradients and one stale activation. Release 0.4.0 had 10. The runs that differ are of attacks that
most attempts refuse, until enough of a cohort of 16 passes by chance. Other runs of two of them committed nothing in 14 attempts.

## Cause

Audits compare workers with each other, so only the statistics remain. A single input is usually unusual enough to widen
its loss thresholds severalfold: a median of 4.6 in the traced run. The first wrong cohort that passes moves the baseline
halfway, and raises its spread until everything passes.

## What was tried

A rule on the cohort's median, with thresholds widened only by the median input, for cohorts of at least 8 losses.
Percent of results that are violations (`statistical_checks.py usual --seeds 1000 1060`):

| All workers send | Without | With |
|---|--:|--:|
| Zeros | 57 | 72 |
| Noise | 61 | 68 |
| Doubled losses | 59 | 65 |
| Another sample's losses | 46 | 62 |

All five loss attacks from step 40 still committed, with at most 1 to 13 refusals in a row: attackers get a new draw with every attempt,
and need one success. Honest losses became violations in `extreme/1039`, which has none without the rule, and in `usual/3024`.
Nothing but a rollback ends a stall on honest losses, so the rule was not kept.

## Fixed: losses that are altered regardless of the input

The verifier knows the last stage's losses for one kind of input. A zero first token stays zero, and gives `ln(vocabulary_size)`. Equal tokens of size 2⁴⁸
hide every layer's update, so their losses differ only by the alignments that the statistics already compute. Each attempt sends that input with new labels
to the contributor with the smallest share, and after a wrong answer to the next. A step needs one right answer. On SmolLM2-135M the honest error was 8 × 10⁻⁶ nats.

| Version | Fault |
|---|---|
| Ask the worker of the last microbatch | Fast attackers were asked most. A delaying one left 77% of the goodput, and now leaves 85% (86% without the task). |
| Accept the answer of any live worker | An idle stale attacker's first result is right. It excused its allies in 3 of 10 seeds. Other workers now only replace silent contributors. |
| Send it as a training microbatch | Its worker's upload was then always audited. An independent model tester of the detector noticed that. |

On real processes, three of three workers that multiply their losses by 0.9 committed 8 of 8 steps before, and commit none now.
In `small_stages.py`, 11 of 80 runs committed corruption just before the change, 6 of them wrong losses. Now 6 do, all with earlier weight gradients.

**Cost.** One hand-off and one forward pass in each attempt. A last stage whose update exceeds about 10¹¹ cannot answer, and stalls.
An attacker that recognizes the input is not stopped. The input [now has one nonzero channel](loss-offset-passed-the-known-task.md).

## Tried and removed: the checksum's residual as a violation

An earlier gradient often has a slope near 1, but with `int4` and `int8` a residual of 8 to 4,000 times the predicted noise energy. Among 8,145 honest uploads the maximum was 7.5,
and 2.5 on SmolLM2. Commit da38389 made a violation of a ratio above 12, if the residual also exceeded a quarter of the signal. With the known losses, 1 of the 80 runs still committed corruption.

The same tester then built honest checkpoints for which the noise model is wrong. One massive embedding channel gave a ratio of 244, tiny embeddings 5,500, and unequal
gains 11.5 with `int1`. Those runs refused most attempts, or all. The rule also missed replays in `int1`, whose ratios were 1.1 to 7.3.

Not built: recognizing a replay by its digest. Each upload has a new rotation, and a stale attacker sends a gradient that it never sent before.
Similarity to an earlier upload is no evidence either, because repeated data gives the same honest gradient.

## Why no rule is complete

The verifier runs no forward pass, so it knows a loss only within the range that honest models and data can give. It must
accept that whole range, or stall honest runs. A stage without an honest worker can report any value in it, and
confirm it in every audit. A microbatch with a known answer would need that pass too. The same holds for a weight gradient within the codec's
noise of the checksum. A complete fix needs a trusted worker in each stage, or proofs of computation.

A stage can also compute another model consistently. Attackers that multiply the stage's update by 3, 10 or -5, and send that model's gradients,
commit without a refusal. So do those that raise a factor on the whole output by 10% in each step, up to 3. Other weights give such results honestly.

Attackers that [agree only by chance](attackers-agreed-by-chance.md) are a separate case.

## Tests

`test_p6_stage_of_only_attackers_commits_no_wrong_loss`, and `tests/testing/test_hostile_stage.py`, in which two tests are expected to fail. Earlier gradients [are now refused](earlier-gradients-were-committed.md), and [a twin run](forgeries-with-an-honest-twin.md) makes the argument above precise.
