# Auditors send parts of the uploads

With [paced requests](paced-requests.md) and rotated hand-offs, a real `home` step took 11.3 s, and the target is 10 s.
All times are in seconds of the 7B run, and all runs are on link seed 0 unless they name another.

## The trace

`benchmarks.goodput.timeline` records every request of a real run, and virtual time prints the same table. Both showed the same three things:

- The busiest uplink of every stage was busy for 9.5 to 10.4 s a step, so no schedule of those bytes could reach 10 s.
- The 46% of the workers without admitted work sent nothing, and the fastest contributors were idle after their largest codec. By calculation, that is a third of all uplink capacity.
- At the first stages, the last upload and the last audit both ended 10 to 13 s after the flow. Shortening only one of them gains little.

## Design

An auditor whose digest equals the claim has computed the same bytes, and already kept them in case the claimant fails.
Now it takes over parts from the end of the claimant's queue, whenever its own uplink would be idle. No byte is sent twice, and the codecs are unchanged.

[An earlier entry](lost-workers.md) rejected this, because a wrong digest of the whole could blame nobody. It can: the verifier then fetches the upload from one worker,
and compares the parts with it. That costs one more upload and gives a strike, so an attacker can cause it three times.
A worker with a strike neither sends parts nor gets help, because its check against memory faults covers only a whole upload.
An auditor gets no part that would take it longer than the claimant needs for the whole rest. The claimant holds its bytes until the verifier releases them.

## Each change

A throwaway queue model in C++ ranked the options, at 3 s a run. It has the product's selection, pacing and draw, and an optimizer of 3.5 s.
Its figures are means of three or four link seeds, with a noise of about 0.15 s. Compare within a row only.

| Change | Without | With | Decision |
|---|--:|--:|---|
| Auditors send parts | 10.82 | 9.99 | **Kept** |
| The same on fibre and DSL, with half slices | 17.8 | 13.6 | |
| Only auditors without admitted work do | 10.09 | 10.33 | Rejected |
| An older attempt's part precedes the auditor's own upload | 9.67 | 9.66 | Rejected |
| Half slices, without shared uploads | 10.99 | 11.37 | |
| Half slices; quarter slices | 9.99; 10.09 | 9.89; 10.12 | Rejected: twice the messages |
| Every worker uploads when its own share ends | 9.67 | 9.54 | Rejected: the model drops no microbatch |
| Replies out of order, with priorities at the device and the uplink: without shared uploads | 10.99 | 11.04 | |
| The same with them | 9.99 | 9.46 | Not built: the best remaining option |
| Priorities only at the device | 10.09 | 10.11 | Rejected |
| One balanced draw after all claims; one in the order of size | 10.24; 9.99 | 10.20; 9.94 | Rejected |
| A draw among 83% of the workers, not 71% | 10.20 | 10.79 | Rejected |
| Uploads paced at 91%; 77% of the uplink | 9.99 | 9.95; 10.25 | Rejected |
| Audits paced at 87% | 9.99 | 10.44 | Rejected |
| The clock models the three resources in series | 10.09 | 10.60 | Rejected |
| Backward operands with one bit less in audits | 9.99 | 9.91 | Not built |
| Verifiers with 40 Gbit/s | 9.99 | 9.90 | |
| A budget of `int1.5` | 10.09 | 10.47 | The price of more bits |
| An optimizer of 5 s | 10.09 | 10.37 | |

Virtual time, with an optimizer of 3 s and 8 timed steps:

| | Step | Attempt | Flow | Reduce | Upload bits |
|---|--:|--:|--:|--:|--:|
| `MAX_SHARE_RATIO` 4 | 10.58 | 43.1 | 24.1 | 14.8 | 1.31 |
| `MAX_SHARE_RATIO` 2.5 | 10.81 | 42.5 | 25.5 | 12.9 | 1.27 |
| **And shared uploads** | 9.72 | 40.0 | 24.4 | 11.2 | 1.26 |
| And half slices, and early uploads for all | 9.45 | 38.6 | 23.8 | 10.6 | 1.25 |

## An auditor that delays its parts

A worker's measured slowness extends its deadlines, and the choice of a part's sender ignored it. One auditor in ten could thus delay each of its parts without a failure.
The choice now includes that slowness. Seconds for a step in virtual time, with ten workers a stage and one step in flight: 0.52 without an attacker, and 0.60 without shared uploads.

| Delay of each part | Before | After |
|--:|--:|--:|
| 0.12 s | 0.70 | 0.57 |
| 0.25 s | 0.86 | 0.58 |

## Real runs

The full shape with 48 attackers on 32 Zen 3 cores, one run each. `MAX_SHARE_RATIO` has since fallen to 1.75, which has no such run.
The first row had saturated processors, so its difference from the second is not the gain of shared uploads alone.

| Commit, `MAX_SHARE_RATIO` | Speed, seed | Timed steps | Step | Flow | Reduce | Prepare | Upload bits |
|---|---|--:|--:|--:|--:|--:|--:|
| Before shared uploads, 4 | 1/8, 0 | 12 | 11.32 | 27.4 | 13.0 | 2.7 | 1.25 |
| With them, 2.5 | 1/16, 0 | 12 | 9.36 | 24.2 | 12.2 | 1.6 | 1.24 |
| 1b15962d, 2 | 1/16, 1 | 8 | 9.82 | 24.0 | 13.2 | 1.5 | 1.32 |
| 1b15962d, 2 | 1/16, 2 | 8 | 9.55 | 21.8 | 11.2 | 1.6 | 1.34 |

## Disturbances in virtual time

| `MAX_SHARE_RATIO`, timed steps | Run | Step | Attempt | Longest attempt | Late workers |
|---|---|--:|--:|--:|--:|
| 2.5, 9 to 16 | Quiet | 9.72 | 40.0 | 41.6 | 0 |
| | One restart in each step | 10.04 | 40.1 | 42.4 | 6 |
| | A tenth pauses for 10 s before each upload | 11.67 | 46.0 | 53.1 | 40 |
| 2, 17 to 32 | Quiet | 10.09 | 40.5 | 42.4 | 0 |
| | The same tenth, now mostly in backoff | 11.18 | 43.7 | 51.2 | 3 |
| 2, 9 to 16 | `audit_fraction = 0`, with all 480 workers | 9.92 | 38.2 | 40.4 | 0 |
| | Fibre and DSL | 15.47 | 60.6 | 92.4 | 0 |

With restarts, the longest attempt is 1.06 times the mean, so late tasks are still not duplicated. Eight attempts are too few for a 99th percentile.

## Wrong guesses

- **Stripes were said to gain nothing.** In that earlier model, auditors ended too late to help. But slow uplinks have small shares, whose audits end first.
- **Virtual time seemed 22% too optimistic.** The real runs were waiting for processors. At an eighth of the speed, 32 Zen 3 cores are still 92% busy, and only at a sixteenth 55%.
- **A balanced draw seemed to shorten the last audit.** It gives slow downlinks as much as fast ones.
