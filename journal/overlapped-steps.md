# Several steps in flight

With one step at a time, most of a `home` step is the latency of 30 hand-offs in sequence, and the
links are idle. The coordinator now keeps up to four attempts open, and commits them in order.

## Method

`benchmarks/goodput/roofline.py` runs the production scheduler against a model of each worker's
uplink, downlink and device. One evaluation takes seconds, so every option was tried there first.
The figures are seconds between commits, with the links of seed 0 and all work audited. The
*bound* is what the throughput of the slowest stage's links permits: 1.03 s.

Audits triple the computation of a stage, so emulated workers are now limited to the speed of a
consumer GPU (`local.worker_gflops`). Release 0.3.0 charged nothing for computation.

## Options in the queue model

Each row changes one thing. The model changed between the groups, so compare within a row only.

| Option | Before | After | Decision |
|---|--:|--:|---|
| Four attempts in place of one | 3.38 | 1.54 | Kept |
| Uploads, deltas and gradient sums as short requests that hand-offs overtake | 1.67 | 1.54 | Kept |
| Requests of 60 ms in place of 15 ms | | No change | Kept: fewer messages |
| The slowest fifth of the selected workers alternates with slower ones | 1.46 | 1.54 | Kept: more volunteers contribute |
| Shares that equalize each worker's total load | 1.54 | 2.17 | Rejected: it ignores the latency that a slow worker adds to each path |
| A hash commits the worker to its upload, so that the audit overlaps the transfer | 1.54 | 1.48 | Not built: one more protocol state for 4% |
| The weight gradient is summed during the backward passes | 1.47 | 1.29 | Kept |
| Five or six attempts | 1.29 | 1.22, 1.15 | Not the default: the loss rose by 2.8% and 6.7% on a small model |
| Results compressed to 0.52 of their size, as 6-bit hand-offs would be | | 10% less | Not built: it widens the cells within which an audit accepts any value |
| The median worker uploads `int0.5`, not `int1` | 1.48 | 1.32 | Rejected: see below |
| The median worker uploads `int2` | 1.48 | 2.14 | Rejected |
| One upload time of 0.6 s for all stages (mean of three seeds) | 1.47 | 1.41 | Built later: see below |
| Slow workers get a flow's first tasks; smaller audit groups; more audits on reserve workers; one bulk request at a time; `participation = 0.65` (three seeds) | 1.47 | 1.45 to 1.49 | Rejected |
| Device time weighted 1.5, 2 or 2.5 weight gradients a hand-off, not 1.25 | 1.48 | 1.46, 1.54, 1.59 | 1.5, which is also the count of passes |

## Smaller uploads

Muon normalizes the spectrum of the momentum, so it amplifies upload noise more than AdamW does.
Final loss of a small model at depth 4, above that of dense synchronous Muon:

| Uploads | Loss |
|---|--:|
| All at a quarter bit | +10.3% |
| All `int0.5` | +7.0% |
| The mix of release 0.3.0 | +5.6% |
| At least `int1` | +3.7% |

A quarter-bit codec was built, gained 6% in the model and 7% on the cluster, and was deleted: it
lengthens the time to any fixed loss. Slow workers still send `int0.5`. Their shares are small, and
so is their part of the noise.

## Failures on the cluster

16 machines, 27 workers a stage, no attackers, 40 steps at depth 4. Release 0.3.0 had a goodput of 89.

| Goodput | Cause that was removed next |
|--:|---|
| 91 | Verifiers were bound by their interpreter: the rotation checksum ran on every upload, and a memory limit made the allocator return every buffer to the system |
| 120 | A sliced delta made downlinks look faster than they are, so 70 honest requests were late |
| 121 | Uploads grew into a stage's spare time, which the other attempts now need for hand-offs |
| 157 | |

## Following the bottleneck on the cluster

A trace of every request, with the `int1` budget: 16 machines, 27 workers a stage, no attackers, seed 0,
20 to 30 measured steps, one run each. Hosts took processor time from some machines, so differences
below about 4% mean nothing.

| Change | Seconds | Decision |
|---|--:|---|
| None, two runs | 1.92, 1.85 | |
| The true time of a weight gradient. Its estimate included the round trip, so every device looked slow, and the fastest links got 25 microbatches where the model gave them 40 | 1.75 | Kept |
| And slices of 35 ms, and no batches on an emulated device, which a 7B stage cannot form either | 1.67 | Kept, with 40 ms |
| And one upload time for all stages | 1.61 | Kept: the coordinator knows the median uplink |
| All of it as built, on other machines; tasks also wait behind a sliced delta | 1.63 | |
| And workers under `SCHED_IDLE`, as if on their own machines | 1.60 | Within the noise |
| And every worker uploads as soon as its own share ends | 1.57 | Within the noise |
| And selection by both links, and three times the audits for reserve workers | 1.54 | Rejected: colluders in the reserve would audit more |
| In place of the last: attempts spaced by 0.95 of a period, not 0.8 | 1.60 | Rejected |

The trace also showed that a newcomer's download filled its bucket of delays, so that it was late in its
first share. Late workers fell from 13 in three runs to 1 in two.

## The plateau

With the first three changes, the model gives 1.38 to 1.40 s (mean of three seeds). Each of these was
expected to gain 10%. The period equals the load of the busiest single uplink, and removing one such
uplink exposes the next, or the uploads of the first two stages, which compete with a newer attempt's flow.

| Option | Seconds |
|---|--:|
| Equal uplink distributions in all stages, by exchanging workers (against 1.46) | 1.39 |
| No upload of the embedding's zero rows | 1.38 |
| A limit on each uplink's total load, at two levels | 1.34, 1.41 |
| A codec of 0.75 bits, at equal noise (against 1.35) | 1.34 |
| Smaller uploads at the first three stages, with the limit | 1.38 |
| Strict priorities in the verifier's queue, four orders | 1.66 to 2.01 |
| Replies out of order, with priorities at the worker's three resources | 1.26 to 1.28 |
| Input gradients of 5.5 bits (against 1.38) | 1.28 |
| [Deltas of half a bit](replica-delta.md#half-a-bit) | 1.31 |

Only the last was built. Priorities at the verifier idle one resource while it waits for another.
Replies out of order would need new deadlines, which now time only the oldest request, and are the next
thing to try. Fewer bits in a hand-off [break the checksum](hand-off-codec.md).
