# Final checks of release 0.7.0

## Questions for many machines

One machine with 32 cores runs 480 workers at a sixteenth of their speed, and cannot separate the system's waits from waits for a core.

1. With 128 workers a stage, how long does a restart of all workers stall the run, now that downloads are served in order? It was 445 s.
2. With 16 × 30 workers, attackers, operators' commands, declared outages and a standby that leads, does the record of requests and replies keep every promise?
3. With 128 workers a stage, does the first attempt still replace most of a stage, now that the sum of delays has no limit before the first flow?

## Results

Fixes continued while the long checks ran, so each names its commit. The machine's load average was 50 to 140.

| Check | Commit | Result |
|---|---|---|
| 8 × 60 honest workers × 10,000 steps in the harness, seeds 201 to 208 | `390e8680` | No strike or flag in 7.4 million audits |
| Attack matrix, 16 stages, seeds 43 and 44: `gross/*`, `changed_bit/*`, two of `hard/*`, four of `step_0/*` and nine others | `9eb7afce` | 1,397 of 1,397 evicted within 9 attempts |
| Six cases of `damage/*`, seed 42 | `390e8680` | No committed forgery. Losses 0.7 to 1.8% above the one clean run's |
| Fault matrix | `45b5e926` | 56 of 56 |
| The tests outside `tests/testing` and `tests/simulator`, on 2 cores | `b73ae6f9` | All passed, in 94 minutes |
| [The reproduction scripts](regression-scripts-of-0.7.0.md) | `b73ae6f9` | No new bug |
| Runs of 0.3.0 to 0.6.0 and backups of 0.4.0 to 0.6.0, created with those releases | `b73ae6f9` | Equal steps, weights and held-out losses |
| GPU | | None was available |

A case with 16 stages takes several CPU-minutes, and one of `damage/*` 22, so 45 of the matrix's 198 cases ran. `goodput/*`, `survivor/*` and the attacks that only delay were not among them.

### Simulator

A seed now takes about 8 CPU-seconds, so 10,000 did not fit beside the other checks. About 1,750 seeds from 110,000 on passed at `b73ae6f9`. Two of about 4,650 from 120,000 on failed at `390e8680`:

| Seed | Failure | Cause |
|---|---|---|
| 120311 | An attacker sent no result in the 20 attempts after the last fault | It had lost its disk, and probably got no task. It had no strike |
| 121910 | A damaged ledger was not repaired within 40 attempts | The verifier found the damage after 6 s. With a higher limit, for diagnosis only, the repair ended about 0.1 s later |

### `home`

Four stages at a quarter of the speed, `b73ae6f9` and `9eb7afce` alternately on an idle machine, in seconds of the 7B run:

| | `b73ae6f9` | `9eb7afce` |
|---|---|---|
| Step | 15.8, 15.5, 15.8 | 15.0, 16.6, 15.2 |

The workers' join took 50 to 60 real seconds instead of 35 to 47. The ordered downloads are the likely cause, which we did not isolate.

### 16 × 30 workers

A model tester ran `9eb7afce` on 16 virtual machines, which lost 12 to 50% of their processor time. Its own checker found no violation in 114 commits and 1,077 commands, under three leaders.
All 45 attackers that began were evicted within 7 attempts, and no honest worker got a strike. The record does not show the optimizer's state, uploads' bytes, lost disks, relays or etcd.

| Fault | Longest time between commits, real s |
|---|--:|
| None; the mean step took 8.8 s | 17 |
| The leader frozen, cut off, or killed in a rollback | 34, 44, 45 |
| A verifier killed, and 51 workers frozen | 31 |
| All workers killed, three times | 77, 70, 93 |
| Power loss on all machines | 74 |

After the outages of all workers, 16, 16 and 5 were in backoff, against 183, 240 and 245 before the fix.

### 128 workers a stage

At `390e8680`, the next attempt opened 216 s after all workers were killed, against about 385 s before the [ordered downloads](downloads-ended-together.md). The next commit still took 459 s, against 445 s.
That attempt had 25 contributors a stage instead of 69, ran beside the remaining downloads, and met 18 attackers. We did not separate these causes.

At `736cac8c`, with [no limit on the delays before the first flow](delay-limit-before-the-first-flow.md), the first attempt committed after about 120 s, against 335 s and over 451 s. The second step took 74 s.
Until then, stage 0's machine logged 14 late workers, and 2 of them for their sum of delays, against 77. That is one run, on other virtual machines, and it ended after those two steps.
