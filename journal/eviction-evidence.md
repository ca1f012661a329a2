# From flags and ranks to evictions

## Problem

A fixed strike count evicts honest workers over 10,000 steps. A rank test against the pool evicts them
when hostile peers lower the pool, or when their hardware differs.

## Ranks

One vote for each worker yields at most ln 30 = 3.4 of evidence in a step. Sequential ranks of single
microbatches are independent, so 8 of them multiply. Hostile peers are handled by counting only the
smallest contributors as the honest set.

| Assumption | Cost |
|---|---|
| Half of the cohort is hostile, at most a third of the stage plus one | 8 colluders with the same 0.5% drift: evicted in 7 to 17 attempts among 30 workers (not at stage 0), and not in 22 attempts among 18 |
| A neighbour controls half of a worker's output gradients | A hit is worth 0.16 to 0.34 instead of up to 1. Three workers that all scale input gradients by 1.02 are not evicted |

A third instead of a half would about double the backward evidence. By calculation, 8 neighbours among
18 could then frame a worker with probability near e⁻⁹ for each excursion, so the half stayed.

## Hardware

I assumed that a tolerance at the bfloat16 level was enough. With frozen weights and one sample
repeated in every microbatch, a bfloat16 worker reached 14 times the threshold: the int8 rounding of
identical values is a constant, and ranks count it 8 times a step. Ranking each distinct input once,
and skipping cohorts that vary less than 8 tolerances, brought that to 0. With varied data and frozen
weights, its peak was 0.21 of the threshold on any shape, SmolLM2 included.

## Drift in wide models

The signal-to-noise ratio of a 0.5% drift in one SmolLM2 microbatch of 64 tokens, with the direction
known, at stages 0, 1, 3 and 6:

| Statistic | Ratio |
|---|---|
| Prediction error in the 64-channel sketch | 0.53 to 0.97 |
| Mean update in the sketch, no prediction | 0.45 to 0.88 |
| Mean update at full width | 0.87 to 1.91 |
| The same, whitened | 2.2 to 3.3 |

The linear fit gains almost nothing there, and the width gains a lot. A full covariance does not fit
the state, so the cohort whitens itself. Attempts to evict, with 8 microbatches each:

| Whitening | SmolLM2, stages 1 / 4 / 8 | Hidden 96, 1% drift, stages 0 / 1 / 2 |
|---|---|---|
| Ridge equal to a row's energy | 56 / 30 / 59 | over 30 / 28 / 11 |
| Small ridge | over 45 / over 45 / not read | 15 / 10 / 9 |
| **Small ridge, each row left out** | 43 / 23 / 20 | 13 / 8 / 8 |

With a small ridge, a row whitens itself to nearly zero while the tolerance stays. SmolLM2's stage 0
was not caught in 45 attempts.

Tried for drift at the end stages of a hidden-32 model, each alone: 16 ranked results for each worker,
direction decay 0.85, covariance decay 0.6, a ridge of 0.003, and baseline decay 0.3. None evicted all
three 0.5% drifters at stage 0 within 24 attempts, so the defaults stayed. A table of mean updates by
token is the untried next step.

## Strikes

The flag probability must adapt to unusual data without letting 8 attackers raise it.

- Trimming the most flagged peers biases the rate down when flags are rare (not built).
- An exact rank test on the flags gives under 1 of evidence for each flag with 8 attackers, too slow
  for a worker with one microbatch an attempt (first version, replaced).
- **The rate of isolated flags** ignores workers that never pass, so 8 attackers are evicted as fast as
  one. Intermittent attackers shielded each other at first: 1 of 18 that sent 5% noise was evicted by
  strikes within 22 attempts. Leaving workers with any earlier evidence out of the rate gave 13 of 18
  within 41, on a narrower model.

In a simulation of 6,000 attempts with honest flag rates that switch between 0 and up to 20%, the peak
score was 0.56 of the threshold, with 30 workers and 16 microbatches.
