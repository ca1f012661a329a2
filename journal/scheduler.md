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

## Wrong guesses

- An upload shorter than a quarter of the flow counted as free, so that loopback runs select everyone.
  That fed back: a slow flow selected slower workers, which slowed the flow. With a 1 Gbit/s verifier
  it selected 70% of the workers. The fraction is now a tenth.
- The uplink estimate first used all frames over 4 KB. On a busy verifier, a burst of hand-offs
  arrives in one read, and one estimate jumped from 7 to 72 Mbit/s. Such a worker got an 8-bit upload
  and was late. Long frames now take precedence.
- A worker with a slow downlink was marked late for its weight delta, and lost its share, although no
  task waited behind the delta. Only a waiting task makes a worker late now.
