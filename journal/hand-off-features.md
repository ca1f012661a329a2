# What to measure on a hand-off

## Problem

A fence has to catch every constant, random, stale and doubled tensor, and flag under 6 × 10⁻⁵ of
honest hand-offs (0.2% over 32 hops), also while the weights move by 15% a step. Sizes and prediction
errors cannot do both: in open-loop runs, honest errors reached e^2.3 times the median, and the
attacks start at e^2.

The runs: hidden 16 to 256, 2 to 16 stages, learning rates up to 0.02 without warm-up, 30× spikes,
data changes, 15% padded, constant, periodic or random samples, a memorized mixture, and SmolLM2-135M.

## The slope, and its whitening

The residual connection makes the regression slope of the output on the input about 1. All four gross
attacks move it by 1. The whitening decides how stable it is. Stage 1 forward on `tiny`, 300 steps:

| Whitening | Median over the run | Samples relative to the median |
|---|---|---|
| Input covariance | 1.00 to 1.58 | 0.56 to 1.49 |
| **Update covariance** | 1.00 to 1.06 | 0.94 to 1.09 |

I expected input whitening to win, since it gives the mean eigenvalue of the Jacobian. Update whitening
weighs the directions that the stage barely writes. In SmolLM2's middle stages the slope is 0.73 to 1.08.

The unit of the fence adds a standard error under random rotation (valid for repeated tokens, unlike a
per-token one) and the reciprocal of the input's rank. Of 1,798,080 honest middle-stage hand-offs the
worst was 0.65 units from the baseline, and the third worst in any cohort 0.41. The limits are 1.1 for
one result and 0.8 for a share.

## Decisions

| Question | Tried | Result |
|---|---|---|
| Where to judge | Gate on the frozen baseline | Not built: the update's size moves by e^2 in a step, and a gate's flag is final. The seal has the cohort. |
| Massive activations | Each token divided by its norm, then whitening | Enough. Running channel scales were never needed. |
| Tokens with almost no gradient | The same normalization backward | Attention gives them a large gain, so the norm has a floor of 3% of the mean energy. |
| First stage | The embedding as reference | The update is e^3 to e^7 times the embedding. The fences caught 2 to 100% of doubled shares of 4, depending on the run, and 0% on SmolLM2. The checksum is the backstop. |
| Share test | Median outside a narrow fence | Flagged an honest share of 6 at the last stage, where slopes are bimodal. Requiring 80% cut the flags on the memorized mixture from 64 to 8 of 19,200. |
| Error fence | Error alone | Dropped the rare source for 10 steps in a row (error e^3.1, update size normal). It now needs a large update too. |
| Skipped stage | A low fence on the update size | 8 to 18 attempts, 2,039 hand-offs committed. No ordinary honest hand-off of 1.8 million was within e^0.12 of the rounding level while its cohort was e^0.5 above it. That rule evicts in 1 attempt. |
| `gx + λ·x` | Rank test only | Not evicted in 22 attempts before the last stage. The honest radial component never exceeded 0.25 of the update, so it got a fence: 3 to 4 attempts. |

The skip rule opened a framing attack, found by reading: a first stage that scales by 100 can pass its
own fences, and every later update then looks skipped. The input's size now enters the skip, slope,
gain and loss rules. With one or two workers a stage and factors from 0.01 to 100, no honest worker
gained any evidence.

SmolLM2 in closed loop showed what the open-loop runs had missed. Stage 6 makes the first token a
massive activation, and in a padded sample it makes every token one: a gain of e^5.2 against a center
of e^0.2. That flagged 8 of 480 honest microbatches, and a constant sample reached the violation
limit. The fence now adds twice the usual gap between the total gain and the mean token gain, and the
same run flags none.

## Losses

The verifier can afford one dot product a token, with the label's row of the head. It correlates with
the loss at 0.66 to 1.0 on text. A doubled loss is not separable by its mean or by its deviation alone
(honest maxima 0.76 and 0.63 against 0.69), but is by the smaller of the two (0.37).

The loss rules caused every false eviction that this detector had in closed loop:

- Comparing the cohort with the baseline evicted a last stage in a run with spikes and data changes
  (correlation −0.29, expected 0.94; hidden 16). The cohort is now rejected only if the inputs show
  continuity, or the logits are still nearly uniform, or one of two workers matches the baseline.
- Judging single samples flagged up to 0.46% of honest ones, mostly rare or duplicated, again on each
  retry, and took one honest score to 76% of the threshold. A wrong loss does not reach the weights
  and a dropped sample does, so shares of 3 or more are judged only by their median. Five of the
  affected seeds then flagged 41 of 720,000 microbatches in 1,500 steps each, with a peak score of 35%.
