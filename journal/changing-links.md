# Links that change

## Problem

With each link redrawn every 10 minutes, a step of `home` at full shape took 29.0 s, against 15.1 s when quiet (`765fa8ae`, real processes on 16 machines).
The target is 1.2 times the quiet step. About ten links change in each step, and an attempt lasts four steps, so every attempt meets several large slowdowns.
Times are in seconds of the 7B run.

The virtual benchmark had no link changes. It now has `--link-change-seconds`, which redraws links, and `--congestion-seconds`,
which divides one direction by 2 to 50 for 2 to 200 s. The second guards against a fit to the emulator's distribution.

## What the tails waited for

From a trace of every request, with the estimated and the true rates beside it:

| Cause | How it showed |
|---|---|
| A contributor's downlink was never measured again. Only a delta in one part was a sample, and its deltas have several. | An estimate of 170 Mbit/s against a true 89 stayed for 15 attempts. Pacing kept ten audits pending, and each hand-off waited 5 to 10 s behind them. The worker was never late. |
| Old long frames outranked all recent short ones, and parts are sized from the estimate. | Uplinks stayed at 99 against 72, and at 32 against 491. |
| The pacer kept the loads of the old rate. | A queue that had formed during a slowdown never drained. |
| A reply's allowed time includes the typical overhead, which is several times a hand-off's transfer. | On a link 5 times slower, each reply was on time while the queue grew. |
| Each attempt replaced the planned rates, also for requests of earlier attempts. | On real processes, a worker whose uplink had fallen from 173 to 7 held a flow for 94 s, and was late only after 165 s. |
| Parts were sized by the lowest recent latency of a hand-off, which long parts raise. | Parts of 2.3 s, where 0.2 s is usual. |
| A slower link was a failure like any other. | One failure in 80 to 150 attempts for each worker, which by the rules ends at the longest backoff. |

The tails of audits and of an upload's parts are in [balanced audits](balanced-audits.md) and [replaced senders](replaced-senders.md).

## Design

1. **The worker reports changes of its downlink.** It times the frames that it receives, with the estimator that the verifier uses for uplinks.
   Replies cannot show the downlink, because they are in order and also depend on the device and the uplink.
   A lie gains nothing: a low rate reduces the worker's work, a high one shortens its deadlines, and no report extends a deadline of earlier work.
2. **Estimates and the pacer follow a change.** Long frames lose their precedence to 16 later timed ones, and the pacer is rebuilt when a rate changes by a tenth.
3. **A wait is bounded by the alternative.** If a link has slowed down since the attempt began, or its oldest reply is overdue, hand-offs that would take twice
   as long as on the median worker go to a peer. At the end of the flow, the rest of its share joins the peers' uploads, and a claim that waits is repeated.
   None of this is a failure, but a repeated request keeps its deadline. Otherwise withholding would be free.
4. **A request's deadline uses the highest planned rates of the awaited requests behind it.**
5. **A slowdown counts as a pause**, with the same mean budget of one in 48 attempts, and a burst of four.

## What each change gains

Mean attempts in virtual time, one run of seed 0 each. Runs of 22 timed steps differ by several seconds for no cause, so small differences mean nothing.
The first table has 3 stages and 4 auditors, so that the last stage's devices hide no tail. Links are redrawn every 200 s, or congested every 600 s.

| | Quiet | Redrawn | Congested |
|---|--:|--:|--:|
| `765fa8ae` | 41.9 | 58.6 | 52.8 |
| 1 and 2 | | 44.6 | |
| And rerouting from every long queue | 48.2 | 47.8 | 74.0 |
| And rerouting only from slowed links, with 4 and 5 (`b1d229ce`) | 42.1 | 41.2 | 44.5 |

A repeated task raises its share's auditors to a full quorum. That is no change at the default, so the last row ran without it, and the third row is too pessimistic.

The second table has 4 stages, 10 auditors, balanced audits, and a delay of 9 s in each direction for the other 12 stages. Links are redrawn every 240 s, or congested every 300 s.

| | Quiet | Redrawn | Congested |
|---|--:|--:|--:|
| `8e32403c` | | 68.0 | |
| A slowed worker's share joins its peers' uploads | 57.3 | 62.5 | 73.9 |
| And parts of at most two round trips and passes | 56.5 | 62.2 | 72.8 |

The repetition of a waiting claim was not measured by itself. In the real run below, a claim ended over 15 s after its stage's flow in 6 of 32 attempts.

## Results

All of these compare whole commits, so they include the balanced audits and replaced senders.

**Real processes at full shape**, on 16 machines at a quarter speed, one run each. `a000bb28` has the design up to `b1d229ce`, and its machines were noisier.

| Links redrawn every 600 s | `765fa8ae` | `a000bb28` |
|---|--:|--:|
| Step; longest gap | 29.0; 173 | 17.6; 50 |
| Limit by the last stage's devices | 14.0 | 14.1 |
| Attempt: median; longest | 96; 204 | 68; 93 |
| Forward passes end: half; 90%; last | 16; 28; 38 | 10; 17; 27 |
| Backward passes | 33; 49; 63 | 24; 29; 35 |
| Parts of uploads | 58; 69; 96 | 39; 44; 58 |
| Audits | 62; 75; 109 | 43; 48; 61 |
| Median worker is idle | 39% | 14% |
| Late workers a step | 2.9 | 2.7 |

That is 1.17 times the old quiet step of 15.1 s. [The table of the final code](where-the-time-goes.md) has its own quiet step.

**Virtual time**, on seeds that no design was tuned on, in the shape of the second table, with 16 timed steps. The delay for the other stages was a local patch.

| Mean attempt; step | Seed | `765fa8ae` | With `3516372e` |
|---|--:|--:|--:|
| Quiet | 11 | 59.1; 15.1 | 56.2; 14.0 |
| Redrawn every 240 s | 11 | 90.4; 19.7 | 59.3; 15.3 |
| | 12 | 97.4; 29.8 | 59.3; 15.0 |
| | 13 | 83.7; 21.3 | 54.8; 13.7 |
| A restart in each step, and a tenth pauses for 10 s at `Backward` or `Upload` | 11 | 76.8; 19.3 | 71.6; 18.3 |

**Two stages of real processes**, at a sixteenth of the speed, with links redrawn every 200 s, one run each of seed 5 on busy cores:
a step fell from 19.2 to 15.1 s, and the attempt from 66 to 56 s. Late workers rose from 12 to 23 in 14 steps, while the machine's load was higher. That was not traced.

## A bug of the first version

Found by the simulator (`pins`, seed 71002). Once the watch outlasted the flow, it also met the task of the known losses, which has no work item, and raised `KeyError`.
Hand-offs are now rerouted only during the flow. The test is `test_known_losses_on_a_slowed_link_are_not_rerouted`.

## Wrong guesses, and rejected designs

- **Deadlines seemed to be the cause.** Most of the gain came from estimates. The worst queues belonged to links only twice as slow as their estimates, for many attempts.
- **Rerouting from any long queue** slowed the quiet run. The first stage gets all 256 microbatches at once, so its largest shares have long queues by plan: 79 forward passes were repeated in 16 steps.
- **Reported rates without 4 made congestion worse.** The next attempt planned with 6 Mbit/s, and an earlier attempt's audits then had deadlines of minutes. The stale estimate had made that worker late.
- **Reporting the first rate too** stalled a run whose verifier had a slow first-in, first-out link: 100 of 101 attempts were refused. Each frame arrives at that link's full rate, so six workers were each paced for all of it.
  The verifier's own first download includes the queue, and the worker now reports only changes.
- **A window that replies clock** was not built. Digests wait behind parts on a full uplink, so it would idle the devices that limit the quiet step.
- **Excusing every late reply that arrives** would delete a rule, but scripted delays would then never reach a long backoff.

## Costs

- An attacker can report or show a slower link, and so be late once in 48 attempts for any length of time. A pause already had that budget, but only up to `scheduling.task_timeout_seconds`.
- It can also shed admitted work without a failure. Its peers then repeat at most its share, which is about 1% of a stage's passes.
- Moved work causes further audits: 2 to 7% more with redrawn links, and 6 to 13% under congestion, including those of late workers.
- On real processes, 80% of the workers' estimates of their downlinks were within 0.8 to 1.2 of the truth, and 2% were below 0.4. That includes links that had just changed.

## What stands in the way

- **The last stage has no spare device.** It is busy for 100% of a quiet step. Under congestion, about 2 of its 27 workers are unverified or cannot download, and it repeats 9% more audits.
- **Requests that were sent cannot be withdrawn.** After a tenfold slowdown, a worker needs tens of seconds to answer them, and is late. That is still 2.7 workers a step at full shape.
- **Frames under 4 KiB are not timed.** A small model's compressed results then show no slower uplink, and only a reply that is overdue by itself starts the rerouting.
- **An idle worker's uplink is measured once in 10 attempts.** Under congestion, 5% of the estimates were below a quarter of the recovered rate.

## A delay of each part

This was [fixed later](delays-that-block-a-worker.md).

`delays_each_part` still fails. Its reference is now the same steps of a run without the attack, over 24 steps, because it passed twice by chance.
On its seed, the first 36 steps of the attack leave 64% of the goodput, against 78% at `765fa8ae`. Disabling the rerouting or the bound on parts changed no figure, and the cause was not found.
On two other seeds, those steps took 3.8 and 4.1 s, against 3.6 and 4.0 s. Counting the delay in the uplink's pacing gained nothing.

`tests/verifier/test_changing_links.py` has a test for each part.
