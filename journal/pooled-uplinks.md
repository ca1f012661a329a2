# Upload sizes from a stage's pooled uplinks

The loss needed uploads of about two bits, in place of 1.25. With the earlier rule, that lengthened a `home` step from about 10 to 12 s.
All times are in seconds of the 7B run. `v` is the variance of the codecs' noise in a stage's sum, relative to the signal.

## Problem

A codec followed its claimant's uplink alone, although [auditors send parts](shared-uploads.md) of the upload. The noise falls about fourfold with each bit,
so the slow fifth of the microbatches caused half of `v`, and the fast uplinks' bits beyond 2.5 bought almost nothing.

## Roofline

A mean stage has 27 workers with about 2.0 Gbit/s of uplinks together. At 2.25 bits, 15 uploads and the results are 18 Gbit, which takes **9 s with every uplink full**.
The slowest of 16 stages has about two thirds of that capacity, and a very fast uplink can send only the uploads that its worker has computed.
So bytes limit the step now, and not latency. The floor on participation fixes the number of uploads.

## Design

- A stage's budget follows the mean of its contributors' uplinks, each limited to three times the typical one. The run's mean upload has `BUDGET_BITS`, on any mix of links.
- Four fifths of an upload's size come from that budget, in proportion to the root of its share. One fifth follows its own uplink.
  The pooled part shrinks with `audit_fraction`, and a worker with a strike gets none, because nobody sends parts for it.
- The nearest codec is chosen, and not the largest that fits.
- An auditor sends the parts of an older attempt before its own upload. That gained nothing at 1.25 bits.

## Each change

The throwaway queue model of the earlier entries, as means of four or five link seeds, with a noise of about 0.15 s.
The last column corrects each step to `v` = 0.09, by 3 s for each factor e, which is the slope of the earlier rule. Compare within a group only.

| Variant | `v` | Step | Corrected | Decision |
|---|--:|--:|--:|---|
| Earlier rule, `int2` | 0.131 | 10.96 | 12.1 | |
| With `int2.5` | 0.083 | 12.27 | 12.0 | |
| With a floor of `int1.5`; of `int2` | 0.099; 0.068 | 12.19; 14.17 | 12.5; 13.3 | Rejected |
| The same bits for everyone | 0.108 | 12.75 | 13.3 | Rejected: the slowest stage sets the pace |
| **Pooled by 70%, with older parts first** | 0.102 | 10.75 | 11.1 | |
| Pooled by 0; 50; 85% | 0.157; 0.113; 0.097 | 10.26; 10.58; 10.83 | 11.9; 11.3; 11.1 | 80% |
| Without older parts first | 0.102 | 11.20 | 11.6 | Kept them |
| Without the share's root | 0.099 | 10.84 | 11.1 | Kept it, for the one microbatch of a very slow worker |
| Deltas of one bit | 0.102 | 11.78 | 12.2 | The price of those |
| **The final rule, an optimizer of 4 s, and `SELECTION_SLACK`** | 0.096 | 11.02 | 11.2 | |
| Uploads paced at 91% | 0.097 | 11.49 | 11.7 | Rejected |
| At most 4; 3 pending requests | 0.097 | 11.16; 11.28 | 11.4; 11.5 | Rejected |
| Half slices of uploads | 0.097 | 11.06 | 11.3 | Rejected |
| With them, every worker uploads when its own share ends | 0.097 | 11.01 | 11.2 | Rejected |
| With both, and no slack in the selection | 0.097 | 10.64 | 10.9 | Kept the last |
| Early uploads and no slack | 0.096 | 10.73 | 10.9 | |
| With them, half slices of uploads and deltas, and 8 pending requests | 0.097 | 10.52 | 10.7 | See the next table |
| With them, replies out of order | 0.097 | 10.47 | 10.7 | Not built: 2% |
| An optimizer of 1.6 s, which bounds the gain of overlapping it with the audits | 0.096 | 10.90 | 11.1 | Not built: 1% |

On an earlier variant of the rule, a fifth repetition by a fast uplink, only to send parts, gained 0.15 s. More bits at the last stages gained nothing.
A draw that counts the auditors' uplinks ended the uploads 9 s earlier, and the audits 17 s later.

## In virtual time

The production nodes on link seed 0, with an optimizer of 3 s, one run of 8 timed steps each. A quarter of the attempt is steadier than the step, and has a noise of about 0.2 s.

| Variant | `v` | Step | Attempt / 4 | Flow | Decision |
|---|--:|--:|--:|--:|---|
| Earlier rule, `int2`; `v` is the queue model's | about 0.125 | 12.03 | 12.04 | 28.9 | |
| Pooled uplinks, and older parts first | 0.107 | 11.89 | 12.18 | 29.4 | **Kept**: less noise in the same time |
| And no slack in the selection | 0.110 | 11.94 | 12.37 | 29.1 | Kept, on the queue model's gain alone |
| And 10 pending requests, not 6 | 0.109 | 11.86 | 11.78 | 29.3 | **Kept**. The queue model showed no gain. |
| And half slices | 0.110 | 11.69 | 11.71 | 28.5 | Rejected: twice the messages |
| Half slices with 8 pending requests | 0.111 | 11.59 | 11.66 | 28.4 | |
| The third row with five steps in flight; attempt / 5 | 0.112 | 11.44 | 11.66 | 33.5 | Rejected: it [raises the loss](loss-gap.md) |

**Two bits cost 2 s a step, and this work won back only about 0.3 s and an eighth of the noise.** On fibre and DSL it gained more: 15.5 s at 1.25 bits became 13.0 s at 2.25.

## Real runs

The full shape at `60f9cd25`, and seed 0 at `3de975b8`, with 48 attackers, at a sixteenth of the speed on 32 AMD EPYC cores with AVX2. Each has 20 steps, of which 9 are timed. Phases and attempts are medians.

| Seed | Step | Attempt | Flow | Reduce | Prepare | `v` | Refusals | Last eviction, step | A verifier sends, MB a step |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 11.58 | 46.0 | 24.1 | 18.4 | 1.4 | 0.106 | 4 | 3 | 28.6 |
| 1 | 12.79 | 45.1 | 23.7 | 20.4 | 1.2 | 0.099 | 4 | 2 | 28.5 |
| 2 | 10.48 | 43.5 | 24.9 | 17.0 | 1.4 | 0.097 | 1 | 5 | 27.0 |

No honest worker was evicted, and none was late in the timed steps. Seed 2 dropped 301 microbatches in the whole run, and none in the timed steps.
On seed 1, stage 2's uploads ended last, and its longest attempt took 59 s.

**Two runs gave no figure, because our timeouts were too short.** A first run of seed 0 ended at 800 s, and the second needed 810 s.
A run of 0.5.0 on seed 1 ended at 640 s. That left no time for its other seeds or for the failovers, so the comparison with 0.5.0 rests on
[its earlier runs](step-time-with-hash-audits.md), which did not alternate with these.

Virtual time at `60f9cd25`, with seed 0:

| Run | Timed steps | Step | Attempt | Longest attempt | `v` | Late workers |
|---|--:|--:|--:|--:|--:|--:|
| Quiet | 16 | 11.75 | 47.4 | 50.0 | 0.110 | 0 |
| One restart in each step | 16 | 11.90 | 48.2 | 52.2 | 0.111 | 10 |
| A tenth pauses for 10 s before each upload | 16 | 13.21 | 51.5 | 57.0 | 0.117 | 38 |
| The same for 100 s | 16 | 12.59 | 50.4 | 56.3 | 0.115 | 24 |
| `audit_fraction = 0`, 480 workers | 8 | 12.24 | 47.1 | 49.9 | 0.161 | 0 |
| Fibre and DSL | 8 | 12.96 | 53.6 | 62.2 | 0.092 | 0 |
| A wider spread | 8 | 10.33 | 43.2 | 47.6 | 0.104 | 0 |
| Three stages at 1 Gbit/s | 8 | 53.99 | 214.5 | 216.5 | 0.134 | 0 |
| With four relays a stage | 8 | 22.41 | 89.2 | 100.0 | 0.143 | 3 |
| Quiet, after `713ae2eb` tightened the deadlines of parts | 8 | 11.97 | 47.5 | 50.0 | 0.109 | 0 |

## Wrong guesses

- **Latency seemed to be the lever.** Replies out of order shorten the flow from 26 to 20 s, but the uploads then end almost as late.
- **The queue model was 1 s too optimistic** for the new rule, as it had been before with saturated uplinks. It ranks options, and predicts no step.
- **A delaying auditor took 23% of the goodput** once more parts were shared. The choice of a part's sender counted its slowness once, although it held several parts.
  It now counts it for each pending request, and that test loses nothing.

## A difference from the real size

`MAX_AUTO_UPLOAD_BYTES` limits a 7B upload to `int2.5`, and an end stage's to `int1.5`. On `home` it has no effect.
In the queue model, that limit raises `v` from 0.091 to 0.098 at an equal step time.

## A link sample cost a worker an attempt

Replies are in order, so a long sample on a slow uplink also delayed the replies to the deltas behind it. The verifier took those for a backlog on the downlink,
and sent no further delta. It now counts only the deltas ahead of a sample, and those that it has not sent. `tests/testing/test_attendance.py` found it.
