# Paced requests, the draw, and equal uplink time

A `home` step took [15.7 s](step-time-with-hash-audits.md) with hash audits, and the target is 10 s. Four attempts are in flight,
so an attempt must take 40 s. All times are in seconds of the 7B run. **None of the figures here is from real processes.**

## Two instruments

Runs on a loaded machine had ranked no variant. `benchmarks.goodput.virtual` runs the production nodes in virtual time, on the
production link emulation, with zeros in place of arithmetic. It charges the devices, and 3 s for the optimizer.
A run of 16 steps, of which 8 are timed, takes 8 minutes on one core and 4.7 GB. Half as much was expected: 40,000 messages a step are the cost.
With so few steps, a quarter of the mean attempt is steadier than the time between commits.

| Earlier scheduler, `int6` | Step | Flow | Reduce | Prepare |
|---|--:|--:|--:|--:|
| Real processes that used about 25 of 32 cores, seed 0 | 15.7 | 31.8 | 27.5 | 3.8 |
| Virtual time, seeds 0, 1, 2 | 12.2, 12.3, 12.7 | 25.1, 26.3, 24.3 | 20.8, 20.7, 21.8 | 3.8 |

**Virtual time is 22% below the real run.** It has no waits for a processor, and no inspection. Whether that explains the whole gap is untested.

The search used a throwaway queue model in C++, at 1 s for a run. It gave 12.5 s for the row above.
Its figures below are means over four or six link seeds, with a noise of about 0.15 s. They assume operands of 6.3 bits and results of 3.9.

## Results in virtual time

Operands of 6.3 bits and results of 3.9, except at the end stages, whose results are not compressed. Seeds 0 and 1.

| | Step | Attempt | Flow | Reduce | Upload bits, harmonic mean |
|---|--:|--:|--:|--:|--:|
| Earlier scheduler | 11.2, 11.9 | 46.7, 48.4 | 23.5, 24.9 | 19.5, 19.7 | 1.04, 1.09 |
| **All kept changes** | 9.7, 9.7 | 39.9, 39.3 | 22.5, 22.4 | 13.4, 12.7 | 1.03, 1.10 |
| And finer rates, a budget of `int1.25`, `MAX_UPLINK_RATIO` 2 | 10.2, 10.6 | 41.4, 41.7 | 25.4, 25.0 | 11.8, 12.4 | 1.28, 1.37 |
| The same with `int1.5` and 1.7 | 11.6, 13.0 | 46.7, 47.5 | 27.8, 24.3 | 14.9, 19.3 | 1.49, 1.60 |

The queue model had predicted 10.2 s for the last row. It is too optimistic once the uplinks are saturated.

`int1.25` became the default, for its lower loss. These runs precede that, and have `int1` with the finer rates. Seed 2, one run each:

| | Step | Attempt | Longest attempt | Late workers |
|---|--:|--:|--:|--:|
| Quiet | 10.3 | 38.3 | 46.3 | 3 |
| One restart in each step | 11.9 | 45.4 | 50.2 | 10 |
| A tenth of the workers pause in their uploads | 10.6 | 43.5 | 58.3 | 61 |
| Fibre and DSL | 14.3 | 54.0 | 67.6 | 0 |
| Verifiers with 1 Gbit/s; three stages, seed 0 | 53.3 | 210 | 215 | 0 |

By the attempts, the two disturbances leave 84% and 88% of the goodput, against a target of 90%. The quiet run's three late workers were not traced.
At 1 Gbit/s the status named the optimizer with its storage, because the update log waited for the saturated link.

`roofline.py` predicts a step as the 2.5-norm of the busiest resource's time and the latency divided by the depth.
The exponent was chosen by hand from the queue model's 26.0, 11.1, 9.7 and 9.4 s at depths 1, 3, 4 and 5.
It gives 9.5 s for the second row, and has been compared with no other shape.

## Each change in the queue model

The reference changed between rows, so compare within a row only.

| Change | Without | With | Decision |
|---|--:|--:|---|
| Bulk requests follow a predicted clock for each resource, in place of a window of two | 11.18 | 10.05 to 10.24 | Kept |
| Only uploads do, against windows that are sized in seconds | 10.91 | 10.61 | |
| Auditors are drawn uniformly from about the least loaded 71%, in place of weights around the median | 10.31 | 9.77 | Kept |
| The draw counts the device, and not only the downlink | 10.94 | 10.55 | Kept |
| The draw counts the auditor's own share | 10.12 | 9.84 | Kept |
| Results and upload together get one time on every uplink, at equal mean bits | 10.33 | 9.84 | Kept |
| Selection counts the download of the delta. One seed went from 11.0 to 9.7, and two lost 0.5 s. | 9.90 | 9.84 | Kept for the worst case |
| At most 6 pending requests in a queue, not 8 | 9.84 | 9.76 | Kept |
| At least 2 pending, not 1 | 9.84 | 10.00 | Rejected |
| Replies out of order with priorities at the device: earlier scheduler | 11.72 | 11.91 | Rejected |
| The same with paced requests | 10.24 | 10.05 | Rejected: 2% for new deadlines |
| Windows of one bandwidth-delay product, in which hand-offs count | 11.72 | 12.32 | Rejected |
| Two products, and half the slice | 11.72 | 11.57 | Rejected |
| One joint draw after all claims, balanced over a secret permutation | 9.77 | 9.59 | Rejected: it needs a barrier |
| A joint draw by earliest finish time, without the limit on weights | 9.59 | 10.72 | Rejected: slower, and unsafe |
| Shares by water-filling | 9.89 | 9.61 to 9.84 | Rejected: noise in a latency would empty shares |
| The 256 microbatches start over 3 or 5 s | 10.91 | 10.84, 10.78 | Rejected |
| Every worker uploads when its own share ends | 9.84 | 9.68 | Rejected: the model drops no microbatch |
| Smaller uploads at the first stages, and larger ones at the last | 10.91 | 10.91 | Rejected |
| No embedding in the first stage's upload | 9.73 | 9.70 | Rejected |
| Priority for hand-offs between verifiers, and for the update log | 10.91 | 11.05 | Rejected |
| Attempts spaced by 0.5 or 0.9 of a period, not 0.8 | 9.73 | 9.67, 9.69 | Rejected |

Not measured by themselves: a share is also limited by the device, and an audit request is limited to 40 ms. At a quarter speed,
`home` thus sends one microbatch in each, as the real size does. The spare time of later stages, which counted only with one step in flight, was deleted.

| Price, against 9.73 s | Step |
|---|--:|
| Results of 3.3; 4.9 bits | 9.63; 10.13 |
| Operands of 5.3; 8.3 bits | 9.46; 10.73 |
| Deltas of one bit | 11.85 |
| An optimizer of 5 s | 9.99 |

## Wrong guesses

- **The last audit seemed to be the bottleneck.** With the earlier windows, even a balanced draw gained nothing (11.55 to 11.62 s): the slowest uploads ended
  almost as late. Each change pays only with the others.
- **Replies out of order seemed necessary.** The harm of the order was that replies clocked the windows. A digest waited behind results on the uplink,
  and meanwhile the downlink and the device were idle. A predicted clock removes that coupling, and the deadlines stay as they were.
- **Smooth weights seemed safer than a cut.** Under the limit of 1.4, both have the same bound on collusion, and the cut avoids more busy workers.

The clock needs the time of a pass. Workers declare it, and the verifier uses only their median, and for no deadline.

## Naming the bottleneck

The status shows the loads by which requests are paced. A verifier does not know its own link's rate. Its peak rate was the first
estimate, and blamed the verifier for slow downlinks and for long round trips. It now gets the waiting time that a worker's own resources do not explain.
If its link is never idle, that still looks like slow downlinks.

## Untried

The optimizer could run while the last audits finish, which would hide up to 3 s of an attempt's 40.

## Delayed audits

The new draw let one attacker in ten take 26% of the goodput on two of three seeds, by delaying each audited microbatch for 6 ms.
Its *slowness* stayed at 0, because that counts only the time beyond the peers' peak, which includes a round trip. The longer steps of the earlier scheduler had hidden such a delay.

The draw now adds a moving mean of the time that neither the worker's link nor its device explains. Six seeds keep 96 to 104% of the goodput.
The limit on a worker's weight in the draw is unchanged.
