# Stalls of the faster system at scale

**The questions for many machines.** One machine runs 480 workers only at a sixteenth of their speed, and cannot tell the system's waits from waits for a core.
Does any fault leave a stall that outlasts its cause, or a wrong eviction, at 16 × 30 workers, at 128 workers a stage with relays, and with large stages? And do the fixes then hold at those sizes?

## Method

Model testers ran both rounds on virtual machines with AMD EPYC cores, which lost up to 55% of their processor time to other tenants. Each figure is one run, in real seconds.
The options are those in [Where a step's time goes](where-the-time-goes.md), so 16 × 30 runs at a quarter speed, and 128 workers a stage at a sixteenth.

| Shape | Machines | Code | Quiet step | Attackers evicted; honest workers with a strike |
|---|---|---|--:|---|
| 16 × 30 | 16 with 6 cores | `21f8166f` | 5.7 | 64 of 64; 0 |
| 4 × 128, 4 relays a stage | 6 with 4 cores, 6 with 8 | `21f8166f` | 22 | 59 of 59; 0 |
| 3 stages of 310 MB, 7 workers each | 4 with 4 cores, 4 with 8 | `21f8166f` | 4.7 | 2 of 2; 0 |
| 16 × 30 | 16 other ones with 6 cores | `b228d96f` | 6.8 | 48 of 48; 0 |
| 2 × 128, 4 relays a stage | 7 with 8 cores | `b228d96f` | About 22 | 26 of 26; 0 |

The evicted workers were compared with the attack plan by name. Neither tester replayed all stages' weights. The two rounds took 228 core-hours.

## Longest time between commits

| Fault | `21f8166f` | `b228d96f` | Entry |
|---|---|---|---|
| None, 16 × 30 | Three moves off verifiers with stolen processors: 40 to 50 | 13 in 40 steps, and then one such move | [Brief slowness](brief-slowness-moved-a-stage.md) |
| A verifier runs 50 ms of every 500 ms | 29 to 43; 153 when its stage returned to it | 49; 75 with a restart | [Overestimated uplinks](stalled-verifier-overestimated-uplinks.md) |
| The same, just after another move | Not tried | **118**, and 80 | [Fixed afterwards](slow-verifier-during-a-move.md), and not run again at this size |
| All workers killed for 20 s, 16 × 30 | 220 and 63 | 71, 67 and 76 | [Few verified workers](few-verified-workers-got-whole-steps.md) |
| The leader frozen | 17 | 26, and 23 for three returns | Open |
| Coordinators frozen for 8 s, 128 workers | 95 and 112, and no relays for 5.5 to 9.5 minutes | 104, of which 35 preceded the fault. Relays back within 20 | [Relays' backoff](outage-of-workers-gave-relays-a-backoff.md) |
| All workers killed for 20 s, 128 workers | Not tried | **445** | [Shortened afterwards](downloads-ended-together.md), and not run again at this size |

A suddenly throttled verifier now keeps its stage for longer, 36 s against 7, because its timeouts grow. That is the price of not moving stages after brief slowness.
Repeated outages of all workers also [left long backoffs](shared-outages-gave-long-backoffs.md), which was fixed afterwards.
The large stages had joins, a pause and four failovers, and no stall outlasted its cause.

## Open

- **A new leader forgets the backoffs of slow verifiers,** which are only in memory. Seen once.
- With 128 workers a stage, the first four steps took 11 minutes, while 45 to 64 workers of stage 0 took over the work of attackers. We do not know why that was so slow.

## The quiet step on one machine

`home` with 4 stages, 12 attackers and seed 5, in 22 steps on 32 otherwise idle AMD EPYC cores. Each pair alternated. Times are mean steps in seconds of the 7B run.

| Older | Newer | Older's runs | Newer's runs |
|---|---|---|---|
| `765fa8ae`, before the work on speed | `21f8166f` | 17.6, 19.4, 19.4 | 20.1, 16.0, 16.0 |
| `21f8166f` | `bd1e62ad`, with most of these fixes | 16.4, 14.1, 15.7 | 16.7, 15.6, 14.8 |

The two pairs ran on different days. The fixes have no measurable cost, and the processor time differs by 0.4%. The 6.8 s above against 5.7 s is thus probably the machines' difference, which we did not show.
No GPU was available, so the current codecs have still not run on one.
