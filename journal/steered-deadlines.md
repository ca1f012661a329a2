# Workers that steer their own deadlines

## Problem

A deadline follows from a worker's measured speed, and a slow worker is kept out of the draw. That is safe only if both read the same estimate, at the same time.
An independent model tester found four places where they did not, by reading the scheduler. In each, one worker stalled the run without a strike.

| The worker | Deadline from | Draw from | Stall on the harness | Projected for 7B |
|---|---|---|--:|--:|
| Declares all but one byte of a download | The peak rate, 25 B/s | The downlink, 125 MB/s | 63 s | Weeks, for one delta |
| Withholds a link sample, and raises its uplink with padded keepalives | The planned uplink | The current uplink | 27 s | 4 hours |
| Downloads slowly, and then catches up within one attempt | The planned slowness | The current slowness | 8 s | 3 minutes or more |
| Withholds a link sample, among three candidates | The planned uplink | Its rank, which excludes nobody of three | 27 s | 4 hours |

The second and third were reproduced with one step in flight. With four, the second did not stall the run, probably because the next attempt replaced the planned speed.

## Fixes

- A resumed remainder below one chunk is no sample.
- Each request keeps the uplink that was planned when it was made, for both its deadline and its worker's backlog.
- A worker is prompt only by the worse of its planned and current speeds, and not while a long link sample is unanswered.
- A spare part of an upload is compared with the claimant's planned uplink. A claimant could otherwise lower its estimate, to qualify a slow colluder. That has only a unit test.

The tests are `test_declared_downloads.py` and `test_steered_estimates.py`.

## A delay of each part

This was [fixed later](delays-that-block-a-worker.md).

Each part of an upload has its own deadline, which allows 1.5 times the typical overhead and the worker's slowness in transfers. Neither the selection nor the auditors' spare parts read that slowness.
The fastest of one stage's ten workers delayed each part by 60 ms, and got no failure. Twelve steps then took 2.03, 2.15, 1.61 and 1.63 s, against 1.25 s before, and 1.32 to 1.49 s in its absence.
Adding the slowness of all parts to the predicted time of its share gained little: the worker stayed among the fastest. One deadline for the whole upload was not tried.

## What found nothing

- 1,648 shares with crafted operands: subnormal, sparse, constant or near the gate's limit, and random bytes with unordered outliers. The CPU and reference back ends, the residual code and the audits agreed on every digest.
- A fuzzer gave attackers random rules for each type of request: delays, errors, changed bytes, disconnections, limits and link changes, with and without relays. Its 192 runs found nothing, not even the four above, each of which needs several steps in order.
- 55 harness runs in which attackers at every stage sent such crafted hand-offs, losses or uploads had no honest strike, committed forgery or stall.
- Auditors on the fastest tenth of the links that withhold their parts of uploads cost as much as their absence: 0.116 against 0.114 s a step with 10 workers, and 0.135 against 0.144 s with 30.

## Not tested

The typical overhead of a rare kind of request is the median over the few workers that have had one. After a verifier's start, attackers can be most of those.

## Slowness excused each part of an upload

A reply's allowed time includes the worker's own measured slowness, and an upload has up to 256 parts. A contributor that delayed each part therefore raised its own allowance.
A part needs no computation, so the sum of delays now excuses no slowness for it, unless another kind of request follows, with whose reply it can leave.

One of 20 workers attacked in the harness, for 168 steps of about 0.13 s. Each cell is one run, relative to one without a delay.

| Delay of each part | Goodput before | Failures | Goodput now | Failures |
|---|--:|--:|--:|--:|
| 95% of its allowed time | 72% | 2 | 86% | 3 |
| 60 ms | 79% | 2 | 80% | 3 |
| The same, in the last 84 steps | 81% | | 87% | |

`delays_each_part` still fails: it measures steps 13 to 24 of the attack, and the sum reaches its minimum of 0.75 s only after them.
**Wrong guess:** that its reference, the 12 steps before the attack, is typical. Without any delay, later windows have 61 to 101% of that goodput, and 82% on average.
