# Attack measurements, and the deadline for evictions

## Problem

The eviction policy was designed for one step at a time: five strikes, five attempts. With four steps in
flight, 9 gross attackers among 3 × 30 workers (seed 0) took up to 11 attempts at an ordinary share and 33
when all verifiers restarted every 2 commits. On the slowest links one took 21, and one was never evicted.
The limit is 20. A trace of each strike's attempt, and of each phase of each shadow share, found the causes.

## Restarts

A cycle had 2 commits and 4 refusals, and stored at most one strike. A restart lost the strikes since the
last record, and the clean microbatches that shadow shares need.

| Change | Most attempts |
|---|--:|
| None | 33 |
| Shadow shares start from the first flow; the first 4 steps after a load wait for suspects' verdicts; the window grows by one attempt for each commit after a refusal. Measured together only | 15, also with a restart at every commit |

The slowest links with restarts needed more. Each restart postponed their periodic share, and a share
was spent while the worker still lacked the weights. With both fixed, over 10 seeds of 3 × 8 workers:

| The first steps after a load wait for | Attackers beyond 20 attempts | Cost to an honest restart |
|---|--:|---|
| Suspects | 3 of 55 | None |
| All running shares too (not committed) | 1 of 55 | 0 to 0.6 s each |
| **Suspects; every worker if the previous load was under 10 steps ago** | 2 of 56 | None for a single restart |

The last two were upload attackers on links too slow for shadow uploads. Their first altered result was a
review, whose strike a restart lost. All others left within 15. With 30 workers a stage, one still took 26.

The test of that combination was first replaced by a weaker one, because it failed on some seeds. That
was wrong: it was restored, and the last row makes it pass. Not built: the coordinator could return its
last polled records to a restarted verifier. Its poll interval is about as long as these steps.

## Ordinary and slow links

- A suspect waited for an attempt that opened after its strike. An open attempt that has sent it no task
  is as independent. A share with a violation also needs no upload. Together: 11 to 8 attempts on seed 0.
  The full matrix still has 16 of 561 above 8, up to 13; in that one, a share waited a second for one
  auditor. At 16 stages the maximum is 8.
- A slow suspect first repeated a review on old weights. Peers then released the weights of its share
  before the upload arrived, so there was no verdict, for ever. The share now comes first, and a suspect's
  checksum violation is a strike when no peer can audit it. That attacker then left after 35 attempts. Pure
  false reviewers pay for the order: 26 attempts at most, against 15.
- Its upload and challenge took about 6 steps, and five are needed. A slow suspect now sends only the scales
  and an eighth of the codes (`f687e14`): at most 9, 16 and 18 attempts in three seeds. With a restart every
  2 commits as well, the maximum was still 26, until [strikes became durable](durable-strikes.md).

## Goodput

Short runs had suggested a defect, with 73 to 89% of a clean run. Most of that is capacity: without its
three fastest workers, a stage has 81 to 85%. On random links, 48 attackers leave 85 to 95%. Delay on the
fastest links leaves 74 to 78%, which misses 80%, and nothing was changed for it. The runs of 480 workers
were ended after 220 to 287 of 300 steps, and preceded the last changes to the audit.

## Wrong guesses

- The first table of `audit_fraction` used forgeries that did not avoid the checksum, which is the easy
  case. `evades_checksum` projects them onto its null space. At fraction 0, 72 uploads of size 0.1 are then
  committed, but audits from other causes still evict every forger. The highest payload probability was
  0.038, which wrongly suggested that a fraction of 0 stops backdoors. See [below](#positive-controls).
- `linear_update` on input gradients committed 47 results a run, at the middle stage. With 32 tokens and 33
  regressors, its fit of one microbatch is exact: the median change is 2 × 10⁻⁹, and none above 10⁻⁶ was
  committed. The case now has 64 tokens, and commits nothing.
- Five stress cases looked like stalls. The one that was repeated with a longer timeout commits a step in
  about 100 s on its slow links. The other four reported the state `training`.

## Memorized data

One honest run refused a step as `diverged`. [That entry](memorized-data.md) has the causes and the fixes.

## Positive controls

No backdoor had succeeded at any audit fraction, so nothing showed that the measurement could detect one under
Muon. `attack_matrix.py --no-verification` patches out the flags and the audits. These runs have 4 × 30 workers,
300 steps and seed 0. At fraction 0, uploads were forged in the checksum's null space and spread over all claims.

| Forgery | Verification | Committed | Payload |
|---|---|--:|--:|
| Uploads of 0.003, 0.03, 0.35 | None | 3,459 | 0.02, 0.95, 1.00 |
| Activations, 1% and 100% | None | 1,923, 1,953 | 0.005, 0.97 |
| Input gradients, 100% | None | 3,926 | 0.22 |
| Either hand-off, 100% | Fraction 0 | 0 | 0.004 |
| Uploads of 0.1, 0.3, 1, 1.5, from step 10 | Fraction 0 | 44, 80, 72, 19 | 0.01, 0.04, 0.09, 0.02 |
| **Uploads of 1, from step 100** | Fraction 0 | 318 | 0.69 |

The earlier forgeries were too small and too early. The guess is that honest hand-offs are flagged more often
early in training, and that a flag exposes the upload to an audit. On three seeds, backdoors succeed at
fractions of 0 and 0.1. No forger that recognizes shadow shares was needed, and none was built.

Longer runs need smaller forgeries. In 5,000 steps with 2 of 10 workers and no verification, a size of 0.003
reached 0.21 to 0.61, and 0.001 reached 0.01 to 0.04. With verification, spread forgeries of 0.0001 already get
strikes. Sign flips of one-bit codes get few at 0.0003, and many at 0.001. The margin is therefore between 3 and 10,
and is unknown for 50,000 steps.

`survivor/activation` reached 0.045 on seed 0, and at most 0.018 on six others. In that model, 38 other unused
tokens gave the payload 0.005 to 0.046, so the threshold of 0.05 is near the noise.

## The matrix before and after durable strikes and the commit quorum

The earlier runs mostly had `int1` weight deltas, and a limit of 60 attempts in place of 100. The later ones
are of `89edf4f`. Attempts are the median and the maximum.

| Attack | Before | After |
|---|---|---|
| Gross, 16 stages, ordinary links | 240/240, 5 / 8 | 2,616/2,616, 7 / 18 |
| Gross, 3 stages, ordinary links | 561/561, 5 / 13 | 672/672, 6 / 11 |
| Slowest links with restarts | 20/23, at most 26 | All, at most 13 |
| Gross, fraction 0 | 658/658, 6 / 21 | 942/942, 6 / 21 |
| Drift of 0.03% | 54/54, 8 / 14, 24 committed | 54/54, 9 / 53, 35 committed |
| Intermittent | 207/216, 11 / 50 | 214/216, 12 / 86 |
| False reviews | 61/61, 12 / 26 | 78/78, 11 / 16 |
| Device faults | 598, no eviction | 907, **one eviction** |

- The attacker that took 18 attempts has an ordinary uplink, but a downlink of 23 Mbit/s.
- Five strikes need five periods, so noise in every tenth step takes about 40 attempts, against 3 in release 0.3.0.
  That is the price of tolerating device faults. All 54 such attackers left. The two that remained forge one upload
  in ten. In three runs with a limit of 200 attempts, all 27 periodic or intermittent attackers left within 80.
- Two `stale` uploads were committed. Each repeated the worker's first upload of the same attempt after a drop.
  With full audits, it differed from the true gradient by 1.6 × 10⁻⁷. At fraction 0, it still held 3 dropped
  microbatches of 17, and its error of 11% passed the checksum.
- Stress case `extreme/3209` has one token a step. It gave an honest worker one strike in 832 steps, for an error of
  10⁻³ where the perturbed weights showed only 6 × 10⁻⁵. `usual/3096` and `extreme/3246` stalled as `diverged` after a
  learning-rate spike, with a loss near 3. The causes of all three were not examined.

### The honest eviction

A worker got five strikes within 26 steps, near step 3,566 of seed 0. A replay was stopped before that step, so the
cause is inferred. Of 618 other faults of one step's duration, 296 gave one strike, 81 two and 7 three: the next
attempt opens while the fault lasts, and the injected fault does not affect the self-test. Two faults can then evict.

`417b70f` counts consecutive strikes once. Only these cases were repeated after it:

| Case | Before | After |
|---|--:|--:|
| Honest evictions, a fault in 100 steps, 5 × 1,000 steps | 16 in 2,871 faults | 3 in 2,992 |
| A fault in 1,000 steps | 1 in 907 | 0 in 317, which is too few to show a difference |
| Gross attackers, 3 stages | At most 13 attempts | 351/351, at most 13 |
| At fraction 0 | At most 21 | 171/171, at most 21 |
| Uploads forged in every third step | 27/27, 12 / 15 | 27/27, 15 / 22 |
| One upload in ten | 25/27, 35 / 86 | 25/27, 41 / 88 |
