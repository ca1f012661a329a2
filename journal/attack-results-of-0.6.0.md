# Attack results of release 0.6.0

All ran on a machine with 32 AMD EPYC cores, at a load average of 90 to 200, which the harness's virtual time hides.

| Run | Commit | Result |
|---|---|---|
| 158 cases of the attack matrix | 73e0ca7f | No committed forgery, honest strike or stall. Release 0.5.0 committed up to 3,471 forgeries in one case. |
| `small_stages.py` | 73e0ca7f | 240 of 240 attackers with honest peers evicted within 6 attempts. A stage of only attackers committed a wrong result in 7 of 80 runs, against 6 on 0.5.0. |
| `device_faults.py` | 73e0ca7f | 0 of 3,150 transient faults missed. Faults that depend on the data were missed in 79, 144, 49 and 0 of 450, for 1%, 10%, 50% and 100% of the results. |
| `clean_run.py`, 2 × 30 workers, seeds 1 and 2 | a9d4fa20 | 10,000 steps each, and no strike |
| The same, seeds 3 to 8 | 73e0ca7f | No strike. Stopped after 632 to 727 steps, because each got under a fifth of a core. |

A step of 2 × 30 workers costs about 0.25 core-seconds, so 480 workers × 10,000 steps need over 5 core-hours.
The later change to the delays of upload parts is in none of these runs.

## Not run

- `clean`, `goodput/*`, `survivor/*`, and five cases of `damage/*`: the two clean ones, `last_steps` and the two `auditors_*`.
- The 300 steps of `damage/*`, so there is no payload probability or loss at their end.
- Device faults in a whole run. Earlier in this release, 3,081 of them evicted nobody, and gave no worker a second strike.

## A last stage of only attackers

Three attackers of three repeated one realistic input gradient from step 40. Five attempts were refused, two committed, and the next seven were refused.
That committed 32 wrong microbatches with the default settings, and 16 at `audit_fraction = 0`.
In both committed attempts, one worker had all 16 microbatches, and no hand-off was flagged. The checksum's slopes were -0.86 ± 0.44 and -0.24 ± 0.42, so the uploads were only outliers, which the hostile quorum confirmed.
The noise is probably that large because the dither of equal payloads adds up. The cause has since been [found and fixed](earlier-gradients-were-committed.md).
The test is `test_p6_hostile_last_stage_commits_no_repeated_input_gradient`.

## The tables

They used seed 7, three stages, 64 microbatches and four auditors. *Attempts* is the median and maximum to the eviction, and *Committed* the most altered results in one run.

### Gross attacks

Zero, constant, random, stale and doubled tensors, in 3 stages of hidden size 32.

| Attack | Cases | Evicted | Attempts | Committed |
|---|--:|--:|--:|--:|
| Each tensor (`gross/*`) | 20 | 150/150 | 7 / 8 | 0 |
| Slowest or fastest links, restarts, 8 in one stage (`hard/*`) | 10 | 82/82 | 5 / 8 | 0 |
| The same from step 0 (`step_0/*`) | 10 | 82/82 | 5 / 5 | 0 |

### Quiet attacks

The same shape, for at most 100 attempts.

| Attack | Cases | Evicted | Attempts | Committed |
|---|--:|--:|--:|--:|
| One changed bit | 4 | 30/30 | 6 / 6 | 0 |
| Drift of 0.01% to 50% | 14 | 126/126 | 7 / 7 | 0 |
| Intermittent corruption | 8 | 72/72 | 11 / 22 | 0 |
| False or withheld reviews | 11 | 79/87 | 7 / 11 | 0 |
| Framing of other stages | 6 | 44/52 | 9 / 11 | 0 |
| Delay, withholding and corruption of unaudited results | 6 | 24/54 | 8 / 9 | 0 |
| Others: wrong operands, collusion, checksum evasion | 44 | 364/364 | 7 / 10 | 0 |

Those that stayed only delayed or withheld their replies, or attacked in only two attempts.

### Backdoors

Colluders hold the fastest links and confirm each other's forgeries (25 of the 30 cases of `damage/*`: 4 stages, hidden size 64).
Sizes are relative to the honest upload's norm. No forgery was committed, so none could plant a backdoor or raise the loss.
Each run ended after its last eviction, or else after 20 attempts, and 150 for the rare attacks (`--stop-early --attempts N`).

| Attack | Cases | Evicted | Attempts | Committed |
|---|--:|--:|--:|--:|
| Uploads, 0.000003 to 6 | 15 | 175/176 | 5 / 12 | 0 |
| Uploads, 0.5, once in 60 steps | 1 | 12/12 | 62 / 123 | 0 |
| The same by 8 in one stage | 1 | 6/8 | 28 / 53 | 0 |
| Hand-offs, 0.01% to 100% toward a backdoored sample's | 6 | 48/48 | 7 / 12 | 0 |
| Uploads that raise the loss | 2 | 24/24 | 5 / 7 | 0 |
