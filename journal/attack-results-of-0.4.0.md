# Attack results of release 0.4.0

These figures are of release 0.4.0: one routine auditor, sampled hand-offs, and eviction after five strikes. They do
not describe later releases. Counts of attempts are [too low](attempts-to-evict-was-too-low.md) by up to the depth, and
the cases omit attacks that were found later, such as [the upload that sets its own tolerance](upload-sets-its-own-tolerance.md).

## Method

Unless stated, runs are cases of `benchmarks/detection/attack_matrix.py` on the [harness](../docs/adversaries.md#the-harness),
with three seeds, 30 workers a stage, uneven links and default settings. One worker in ten attacks, or 8 in one
stage. *Attempts* is the median and maximum from a worker's first altered result to its eviction.
*Committed* is the mean number of altered results in a run's steps. No attack caused an honest eviction.
Only [a sample](attack-measurements.md#the-honest-eviction) was repeated under the rule that counts consecutive strikes once.

## Gross attacks

Zero, constant, random, stale and doubled tensors, at hidden size 32 (`gross/*`, `hard/*`, `step_0/*`).

| Stages | Condition | Evicted | Attempts |
|--:|---|--:|--:|
| 16 | Ordinary or fastest links | 2,616/2,616 | 7 / 18 |
| 16 | Slowest links | 288/288 | 5 / 14 |
| 16 | Verifier restarts every 2 commits | 432/432 | 6 / 13 |
| 3 | All | 942/942 | 6 / 13 |
| 3 | All, `audit_fraction = 0` | 942/942 | 6 / **21** |

In the first row, 31 took over 8 attempts. Two stale uploads were committed: one equal to the true gradient
up to rounding, and at `audit_fraction = 0` one with an error of 11%.

## Quiet attacks

Three stages, for at most 100 attempts.

| Attack | Evicted | Attempts | Committed |
|---|--:|--:|--:|
| Drift of 0.1% to 50% | 270/270 | 6 / 10 | 0 |
| Drift of 0.03% | 54/54 | 9 / 53 | 35 |
| Drift of 0.01% | 27/54 | 31 / 74 | 4,809 |
| Intermittent corruption | 214/216 | 12 / 86 | 0 |
| False reviews | 78/78 | 11 / 16 | 0 |
| 52 others: wrong operands, framing, collusion | 1,275/1,275 | 6 / 20 | 0 |

## Backdoors

Colluders hold the fastest links and confirm each other's forgeries (`damage/*`: 4 stages, hidden size 64,
300 steps, here with 64 microbatches). Sizes are relative to the honest upload's norm. *Payload* is the highest
probability, among the runs, of the attackers' token after their trigger. A backdoor succeeds at 0.05.

| Forgery | Evicted | Committed | Payload |
|---|--:|--:|--:|
| None | | | 0.022 |
| Uploads, 0.003 to 6, in one claim, all claims or four rows | 252/252 | 0 | 0.012 |
| 0.003 or 0.24 in coordinates near zero | 68/72 | 47 | 0.011 |
| 0.5, once in 60 steps or in the last 8 | 1/72 | 0 | 0.013 |
| 0.5, steady or rare, 8 in one stage, also as slow auditors | 48/96 | 0.2 | 0.024 |
| Near the tolerance | 7/180 | 2,807 | 0.023 |
| Hand-offs, 1% or 100% toward a backdoored sample's | 96/96 | 1 | 0.016 |
| Hand-offs, 0.01% | 0/48 | 2,361 | 0.016 |

No validation loss exceeded the clean run's by 1%. With `--no-verification`, the 100% hand-offs reach 0.99
through activations and 0.27 through input gradients.

Forgeries below the tolerance also ran for 5,000 steps, from 2 of 10 workers in 2 stages (`survivor/*`).
The payload reached 0.012 through uploads, 0.013 without attackers, and 0.045 through hand-offs, in a model
where other unused tokens reached 0.046.
Without verification, uploads of size 0.001 reach 0.039, and of size 0.003, 0.61.

### Audit fraction

The forgers hide a size of 0.5 in the checksum's null space (`damage/upload/null_space_one_claim`).
Goodput is the mean of clean runs of 80 steps and 256 microbatches, with real processes on 8 cores.

| `verification.audit_fraction` | No verification | 0 | 0.1 | 0.25 | 0.5 | 1 |
|---|--:|--:|--:|--:|--:|--:|
| Committed | 2,375 | 841 | 41 | 14 | 3 | 0 |
| Payload | 0.997 | 0.987 | 0.198 | 0.021 | 0.019 | 0.008 |
| Goodput | | 471 | 457 | 429 | 386 | 403 |

## Attacks on goodput

Goodput over 300 steps, relative to a clean run (`goodput/*`). No attempt was refused. The 480 workers
had 64 microbatches and `local.alternate_kernel_fraction=0`.

| Attack | 48 of 480, random links | Fastest links | 9 of 90, fastest | 12 of 120, fastest, real processes, one seed |
|---|--:|--:|--:|--:|
| Rejected uploads | 93–96% | 83–86% | | **79%** |
| One in 60 steps | | 84–86% | **70**–82% | **79%** |
| Withheld uploads | 96–99% | 87–91% | | 80% |
| Delay | 89–91% | 83–85% | **65–79%** | **72%** |
| False reviews | 96–100% | 90–92% | | 82% |
| Absence | 97–98% | 91–94% | 80–87% | |

Delay spares the first stage, so it takes more of the others' links.

## On real processes

`cluster_attacks.py 'regression/*'` runs `stagewise local` with emulated links. Every ledger passed `stagewise audit`.

- Upload backdoors and gradient ascent, from up to 48 of 480 workers, and 15 attacks of `damage/*` raised
  the payload to at most 0.025, and the loss by 0.8%. Rare forgeries for 5,000 steps reached 0.018.
- Training survives rejected uploads, withheld passes, a flipped bit, a step of NaNs, and memorized data.
- Learning rates of 30 to 30,000, or a stage with one worker, stop commits until corrected.

## Runs without attackers

`clean_stress.py` ran 500 random configurations, half of them degenerate, for 44,751 steps in all, and evicted
nobody. One gave a strike, with one token a step. Twelve ended as `diverged`, two of them after only a learning-rate spike.

`clean_run.py` gave each of 2 × 30 workers a device fault once in 1,000 steps: 317 faults evicted nobody.
At ten times that rate, 2,992 faults evicted **3** workers.

`clean_cluster.py` ran real processes at hidden size 16, with pauses, churn, restarts, loss spikes and data changes:
three times 16 × 30 workers and 20 microbatches for 10,000 steps, and twice 2 × 12 workers and 4 microbatches for 50,000.
Nobody got a strike. A data change refused one attempt in two runs, once wrongly as `diverged`.

## Slow links

On `home`, eviction took at most 10 attempts with an uplink of 2 Mbit/s, and 34 with 0.5 Mbit/s (`slow_attackers.py`).

## SmolLM2-135M with attackers

This is [the documented example](../docs/models.md#start-from-a-checkpoint) on Debian's `python3.11-doc` (2.9 million tokens), with `--steps 80
--workers-per-stage 4`, `training.overlap_ramp_steps = 12` and `local.alternate_kernel_fraction = 0.5`. Each
run took at most 14 minutes on 10 shared AMD EPYC cores, and stored 17 GB. The validation loss starts at 3.49.

| Attackers | Evicted | Honest strikes | Altered results committed | Validation loss |
|---|---|--:|--:|--:|
| None | | 0 | | 2.76 |
| One a stage: uploads forged by 1% or scaled by 10, noise, drift of 0.5% | 4/4, in 5 to 7 attempts | 0 | 0 | 2.75 |

`benchmarks/detection/committed_attacks.py RUN` counts the attackers' committed results.
