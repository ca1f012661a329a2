# Scheduling by capacity

## Problem

On `home`, links set the pace. The first scheduler gave work to the 60% fastest uplinks, in
proportion to their rate, and asked for all weight gradients after the flow. A step took 5.8 s on one
loaded machine: flow 3.6 s, uploads 2.1 s.

The constraint: routes must be secret and independent of content, timing and the upstream route, or
an attacker can aim its corruption at one honest neighbour.

## Queue model

`benchmarks/roofline.py` replays a step over the preset's links with computers that take no time.
Variants ran in a scratch copy of it, on three draws of the links with four seeds each. Times are
seconds, for 16 of 27 workers a stage.

| Variant, each alone | Flow | Step | Kept |
|---|---|---|---|
| Shares from the uplink and the stage's median latency | 2.71 | 3.38 | |
| Shares from the uplink and each worker's own latency (weight 0.7) | 2.35 | 3.02 | Yes |
| Smaller shares for workers that still download the delta | 2.64 | 3.32 | No: 2% for another estimate |
| Weight downloads take no time at all | 2.56 | 3.23 | A bound on all download tricks |
| One upload budget for all stages, 14 workers at least | 2.65 | 3.28 | No: 3%, and it thins the cohorts that the detector needs |
| Slow workers get only early arrivals | 2.57 | 3.25 | No: an attacker picks its victims by timing |
| Earliest finish time, greedy | 3.53 | 4.20 | No: it is also slower |
| Each worker uploads when its own share is done, not its stage's | 2.71 | 3.25 | No: 1% once latency is counted |
| 14 workers a stage | 2.87 | 3.49 | No |

The greedy result was a surprise. It ignores that the same worker must also run the backward pass,
and overloads the workers with fast uplinks and slow downlinks.

An earlier model without downloads compared the basic choices, by flow time: equal shares 2.74,
independent random draws by capacity 2.28, the stratified draw of `Router` 2.08. An exponent of 1.5
on the capacity, with half of the latency counted, gave 1.88 to 1.91; exponents of 2 and 3 were no
better. Without a cap on the share, the exponent 1.5 gave 2.73, because one worker's downlink and
computation became the bottleneck.

## Uploads

An upload has the same size whatever the share, so the slowest selected uplink sets its time. Step
times in the queue model, with the first row's shares:

| Weight gradients | Step |
|---|---|
| bfloat16, with bfloat16 hand-offs and float32 weights | 48.4 |
| 2 bits for all | 5.8 |
| 1 bit for all | 4.4 |
| 0.5 to 8 bits by uplink | 3.6 |
| The same with every worker selected | 19.7 |

A slow worker also has a small share, so its coarse upload adds little noise to the sum.

A stage starts its uploads when its own flow ends, for the set that it expects to be admitted. The
last stage gains 0.9 s that way, and spends it on more bits. The first stage gains nothing, so the
step gains only when a later stage has the slowest links. If an earlier stage drops a microbatch, the
affected uploads are repeated.

## Measured

On 16 machines with 8 cores, with emulated links and 48 attackers, one run each:

| Version | Flow | Reduce | Prepare | Step |
|---|---|---|---|---|
| Early uploads, 0.5 to 8 bits | 2.89 | 1.05 | 0.21 | 4.16 |
| Also the delta sent during Prepare, and 6-bit hand-offs | 2.41 | 0.96 | 0.33 | 3.74 |

The second row did not separate its two changes; the queue model attributes 0.48 s to the hand-offs.
The early delta shares the verifier's link with the update log, so Prepare grew by about what the flow
gained. That run evicted one honest worker, and its evidence was lost with the machines. Two attempts to
reproduce it failed. A checksum fault that evicted honest workers under correlated rounding errors was
fixed soon after, and may have been the cause. See [hand-off-codec.md](hand-off-codec.md) for why
6-bit hand-offs were removed.

With each worker's own latency in its share, uploads checked in threads, and the first fix below, the
same setup took 3.78 s with 8-bit hand-offs: flow 2.34, reduce 1.09, prepare 0.32.

## Second round: from 3.6 s to under 3 s

A trace of every request on 16 machines showed two things that the first model hid. The slowest
selected uplink of the *worst* stage sets the Reduce phase, and it was 102 to 150 KB/s where the
typical one is 200. And a worker with a fast uplink and a slow downlink got a share that it could
not download. With [compressed results](residual-coding.md), the flow fell to 1.84 s and the step did
not fall at all, because the uploads then took 1.3 s.

`roofline.py` now runs the verifier's own `CapacityModel`. Mean step over ten draws of the links,
with one change undone or added at a time:

| Variant | Step | Kept |
|---|--:|---|
| As built, with results at 0.55 of their size | 2.49 | |
| Without compressed results | 2.89 | |
| Without smaller shares for a delta that ends after the stage's first hand-off | 2.60 | |
| Without smaller shares for an upload that exceeds the stage's target | 2.55 | |
| Participation 0.56, the old default | 2.57 | |
| Exponent of the hop time 0.2 or 0.8, in place of 0.5 | 2.50, 2.51 | |
| Share cap 3 or 6, in place of 4 | 2.51 | |
| Hand-offs streamed through the verifiers in 2 chunks | 2.43 | No |
| The same in 8 chunks | 2.39 | No |

From a scratch model with 5 ms of computation in each hop:

| Variant | Gain | Kept |
|---|--:|---|
| Capacity from the slower direction of the link | 0.12 | Yes |
| Each worker uploads when its own share is done | 0.10 | For slow workers only |
| The commit takes 0.15 s in place of 0.25 s | 0.02 | No. The first stage's downloads are as long, so overlapping the commit with the next flow gains nothing at 10 Gbit/s. |
| One threshold for all stages, so that early stages keep only 14 or 12 fast workers | 0.09, 0.16 | No |

The last row is the largest gain left, and reaches 0.3 s on unlucky links. With a cohort under 17 of
30, eight attackers on fast links would be its majority, which the detector does not tolerate. The
participation of 0.54 is the lowest that keeps 17.

Streaming through the verifiers wins 4% in this model, because it hides only the 6 ms download of each
hop. Streaming through the workers too was [built and measured](streaming.md), and so were
[equal shares](rejected-designs.md).

Early uploads for *all* workers were built first, and were slower. Early in training, most steps
drop a microbatch somewhere. A share of 45 then often contains it, and that worker uploads twice in a
row. Slow workers have shares of one to five.

The upload target used to be a fraction of the slowest selected worker's time, so one slow worker
made all its peers send more bits, until they were as late. It now follows the median uplink.

The last stage has the largest uploads, and was the slowest on some seeds. Its forward seal arrives
with the last microbatch, so no upload there started early. The router now tells when a worker's
share is complete. Seed 101 went from 3.07 to 2.73 s, but a noisy machine was replaced in between,
and the Reduce phase gained only 0.09 s. With that change and one upload target for all stages,
2,048 workers went from 15.0 to 11.6 s.

### Links that change

With each link redrawn every 600 s on average, the median step was 3.5 s and the worst 9.4 s.

- The uplink estimate followed only uploads, one in each step. A worker whose link had slowed down
  was asked for 8 bits, and was late. Three slow frames in a row now lower the estimate.
- Deadlines applied to the oldest request only. Forty tasks of 0.15 s each were all on time, and the
  flow took 6.4 s. A task that queues for half a flow, while the peers are idle, now makes its worker
  late. The slowest flow of the next run took 2.7 s in steps 9 to 31.

That run then evicted 29 honest workers of stages 3 to 7 in steps 32 to 35, all by the sequential test
on the uploads' scale residuals, and refused 19 attempts. The scores were 3.5 to 6.3 for many workers
of a stage at once. Two runs of 44 steps did not repeat it, and neither did a synthetic gradient of
rank 1. The scores are now discounted by the cohort's.

### A 1 Gbit/s verifier

The verifier sends 18 MB in a step, which takes 3.7 s, and little of it can overlap: the deltas and
the update log precede the flow, and both passes cross the late stages at the same time. The queue
model, now with that link, gives 4.9 s. Starting periodic shadow shares after the flow was meant to
help here, and did not change the flow (3.68 against 3.67 s). Background snapshots, which the model
leaves out, are the likely rest. That was not tested. The later start of shadow
shares was kept without a measurement of its own gain at 10 Gbit/s.

## Wrong guesses

- An upload shorter than a quarter of the flow counted as free, so that loopback runs select everyone.
  That fed back: a slow flow selected slower workers, which slowed the flow. With a 1 Gbit/s verifier
  it selected 70% of the workers. The fraction is now a tenth.
- The uplink estimate first used all frames over 4 KB. On a busy verifier, a burst of hand-offs
  arrives in one read, and one estimate jumped from 7 to 72 Mbit/s. Such a worker got an 8-bit upload
  and was late. Long frames now take precedence.
- A worker with a slow downlink was marked late for its weight delta, and lost its share, although no
  task waited behind the delta. Only a waiting task makes a worker late now.
