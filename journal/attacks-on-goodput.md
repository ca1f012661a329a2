# Attacks on goodput

## Problem

With 9 of 90 attackers on the fastest links, delay left 74 to 78% of a clean run's goodput, and rare
rejected uploads 78 to 84%. Their absence left 81 to 85%, and the promise is 80%.

Figures are goodput in the harness, with 3 stages of 30 workers and 256 microbatches unless stated. A pair
is seeds 0 and 1. Runs with four steps in flight vary by about 5%, and the others by 2%.

## Where the time went

A trace of every request showed that a late or rejected result costs only 0.2 to 0.7 s. Most of the loss came
from the scheduler, which used the remaining links badly:

1. **A challenge's transfer counted as computation**, divided by the share's size. A small share thus made a
   device look slow, which shrank the share again. An uplink of 60 KB/s got 2 microbatches, and one of 120 got 31.
2. **An auditor's weight ignored its queued replies.** Up to five audits waited on one slow uplink, and the
   slowest audit ends the attempt. The exponent of the weight then rose from 3 to 6.
3. **One long flow selected slower uplinks**, because an upload within a tenth of the last flow counted as
   free. They lengthened the next flow. The shortest recent flow now counts, as it did for downloads.

Runs of 20 steps with one in flight, and of 35 with four. *Absent* lacks each stage's three fastest workers.

| Changes | Clean, 1 in flight | Absent | Clean, 4 in flight | Absent |
|---|--:|--:|--:|--:|
| None | 310, 284 | 248, 223 | 550, 536 | 447, 464 |
| 1 alone | 333, 324 | 311, 257 | 498, 473 | 445, 429 |
| 2 alone, exponent 3 | 299, 287 | 239, 245 | 564, 592 | 432, 395 |
| 1 and 2, exponent 3 | 342, 332 | 304, 284 | 536, 629 | 512, 443 |
| 1 and 2, exponent 6 | 415, 384 | 365, 326 | 517, 665 | 517, 416 |
| **And 3** | 415, 384 | 365, 326 | 618, 724 | 520, 492 |
| In place of 3: the challenge counts as a part of the upload | | | 622, 686 | 492, 524 |
| The same with exponent 12 | | | 637, 679 | 516, 510 |

The gain belongs to small models, whose challenges and audit replies are as large as their uploads. Three
stages of `home` went from 225 to 228. There, the 9 fastest uplinks did 5.9% of the audits, against 4.9% before,
and 89 or 90 of 90 workers still had a task within any 8 steps.

A better scheduler makes the promise harder: the nearer a run is to its links' capacity, the more the absence of
the fastest costs. Only a lower limit on shares would prevent that, and it would slow the clean run.

## Steady delay

A delay of 8 ms on each activation kept a full share. The smoothed overhead had forgotten the forward pass when
shares were next sized, it credited uncompressed sizes, and its tolerance was at least 6 ms. Shares now follow
the measured time by which a hand-off delays the next, over whole attempts. Under that attack, goodput rose
from 307, 298 to 351, 324 with one step in flight, where absence leaves 358, 320. With four, it rose from 568, 570 to 583, 625.

## Backoff

At 16 stages, the number of failures matters more than the lost links. Under backoffs of 4, 32 and 256 attempts,
each of 48 attackers was late three times within 120 steps. Seed 0, fastest links, about 117 steps at 16 stages
with 64 microbatches, and 135 at 3:

| Backoffs | Delay, 16 stages | Short delays, 3 stages | Short upload delays, 3 stages |
|---|--:|--:|--:|
| Clean; absent | 107; 99 | 473; 407 | 473; 407 |
| 4, 32, 256, 512 | 82 | 373 | 367 |
| **4, 256, 512** | 87 | 378 | 380 |

Rejected uploads cost the same under both, because shadow shares give most of their strikes. The price is paid by
honest workers that fail twice. Their attempts outside backoff, in a simulation of the policy alone:

| Admitted attempts per failure | 30 | 100 | 300 | 1,000 |
|---|--:|--:|--:|--:|
| 4, 32, 256, 512 | 6% | 20% | 59% | 97% |
| **4, 256, 512** | 6% | 20% | 57% | 93% |
| Until the score has decayed to 1.5 | 6% | 20% | 57% | 94% |

The 20% stays. It follows from the limit of one failure in 500 attempts, whatever the backoffs, and an attacker can
imitate any honest pattern. A budget of failures for the whole stage would let a lone volunteer use its peers'
part. It was not built, because ordinary disconnections would exhaust it.

The 16-stage runs also had three honest failures in 80 steps. Those workers' downlinks were so fast that no download
lasted long enough to be timed, so each audit's download counted as delay. Delays now use the highest rate that was measured.

## Wrong guesses

- Workers in backoff count toward `scheduling.participation`, so two slow workers replace them, unlike absent ones.
  Not counting them lowered the goodput under withholding from 546, 540 to 496, 526.
- The 74 to 78% had the wrong control. `delay` targets input gradients, which the first stage does not send, so
  at 3 stages it takes the 4 and 5 fastest workers of two stages, and `absent` takes 3 of each.

## Results

The [threat model](../journal/attack-results-of-0.4.0.md#attacks-on-goodput) has the table, for seeds 1 to 3.

- **48 of 480** leave at least 83% over 300 steps. On the fastest links, delay and rejected uploads leave only 73 to 76%
  of the first 60. These runs had 64 microbatches, because a step with 256 takes 12 to 20 CPU seconds. That flatters
  them: with 256, absence left 86% in a run of 12 steps, against 92%.
- **9 of 90 still miss 80%.** On seed 1, clean goodput rose from 399 to 541, and that under delay only from 307 to 353.
  Delay leaves 95 to 104% of a run in which exactly its attackers are absent. Steady delay leaves 81 to 84% of a clean run.
- **Real processes** had 4 stages on 8 cores, with `local.rate_scale=0.003` and `local.delay_scale=0.1`. At least 32% of the
  processor time was idle, and the clean goodput was 93.8. Three of the five attacks ran on a second machine, and
  there is no absent control. With 16 stages the cores were saturated.

## The downlink estimate

Rare rejected uploads leave only 87 to 95% of the absent control at 3 stages, mostly with four steps in flight. The attackers
remain suspects, so their shadow shares add audits. The reply to a small delta then waits behind other replies, and the
estimate of a downlink falls from 309 to 9 KB/s. That worker is excluded, and the others' queues grow. One stage fell to 9 workers.

An experiment took a download as only a lower bound if it is short at the link's highest measured rate. Seeds 1 and 3:

| | Clean | Absent | Delay | Rare rejected uploads |
|---|--:|--:|--:|--:|
| As built | 541, 516 | 430, 432 | 353, 388 | 376, 380 |
| Experiment | 548, 536 | 445, 451 | 387, 411 | 424, 453 |

A [later fix](link-estimates-did-not-recover.md) differs. This one costs up to 6% with one step in flight, and would never notice that a fast downlink has slowed down.

## An audit behind a shadow upload

With churn, 12 slow and 12 withholding workers, `home` fell from a goodput of 164 to 129 and 137. Single steps
waited 5 or 15 s, which are multiples of the slow workers' delay, and nobody was declared late. A worker that
sends a shadow upload has no deadline, because no step waits for it. But it may still owe an audit that it got
just before, and every shadow share now has an upload.

An unanswered audit now keeps the deadline (`efe1236`). The p99 step fell from 9.8 and 5.9 s to 3.7 and 3.4 s.
[Performance](performance-of-0.4.0.md) has the goodput, which is still below 164. Reduce takes 2.6 to 3.1 s
in these runs, against 1.6 s without the faults, and that was not traced. The tables above precede this change.

## Attackers on the fastest links of few stages

This was [fixed later](delays-that-block-a-worker.md).

With two routine auditors, bounded deadlines and the corrected downlink estimate, 9 of 90 attackers on the fastest links left
this much of a clean goodput of 248 (seed 1, the first 100 steps, which include all early failures):

| Rare rejected uploads | Short delays | Delay, which takes 4 and 5 workers of two stages |
|--:|--:|--:|
| 84% | 82% | **71%** |

Their absence left 81% of 30 steps, so most of the loss is capacity that the stage does not have. Two more changes failed:

- **Shares of at most 1.5 times the median**, in place of 4. The clean goodput of 30 steps fell from 234 to 221, that with absent workers from 190
  to 185, and that of 100 steps under delay from 176 to 174. The ratio improves only because every run is slower.
- **Not counting workers in backoff toward `scheduling.participation`.** With 2 of 20 workers withholding uploads in one stage,
  62% became 65%. With one of them, 78% became 80%.

No defence can restore capacity that the attackers own, because an attacker that sends nothing is an absent worker.
In the test, two attackers have 88% of their stage's uplink. The goodput is 33.0 with their honest work, 24.0 (73%) without
them, and 20.4 (62%) while they withhold uploads. The attack thus leaves 85% of what the honest workers achieve alone.

`tests/testing/test_goodput_promise.py` asserts four fifths of both references. With two attackers, the first is expected to fail.
