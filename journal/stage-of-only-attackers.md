# A stage of only attackers commits wrong losses (open)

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

## Why no rule is complete

The verifier runs no forward pass, so it knows a loss only within the range that honest models and data can give. It must
accept that whole range, or stall honest runs. A stage without an honest worker can report any value in it, and
confirm it in every audit. A microbatch with a known answer would need that pass too. The same holds for a weight gradient within the codec's
noise of the checksum. A complete fix needs a trusted worker in each stage, or proofs of computation.

Attackers that [agree only by chance](attackers-agreed-by-chance.md) are a separate case.

## Test

`test_p6_stage_of_only_attackers_commits_no_wrong_loss` in `tests/testing/test_hostile_minority.py` is expected to fail.
