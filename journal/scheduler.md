# Scheduling by capacity

## Problem

On `home`, links set the pace. The first scheduler gave work to the 60% fastest uplinks, in
proportion to their rate, and asked for all weight gradients after the flow. A step took 5.8 s on one
loaded machine: flow 3.6 s, uploads 2.1 s.

The constraint: routes must be secret and independent of content, timing and the upstream route, or
an attacker can aim its corruption at one honest neighbour.

## Queue model

`benchmarks/goodput/roofline.py` replays a step over the preset's links with computers that take no time.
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
leaves out, are the likely rest, as the third round confirmed. The later start of shadow
shares was kept without a measurement of its own gain at 10 Gbit/s.

## Third round: snapshots, changing links, other distributions

Unless stated, each figure is one run on 8 machines with 8 cores, two stages on each, with 27 workers
a stage and no attackers. One machine was slower than the others, and ended most Reduce phases.

### The queue model had a barrier

It ran all forward tasks of a step before any backward task. The verifiers do not: a microbatch turns
at the last stage at once. With tasks in the order of their arrival, the mean over ten draws fell from
2.46 to 2.13 s. The measured step was therefore never "1.06 times the model". The barrier stood in for
computation, which the model leaves out: the last microbatch takes about 47 ms a hop in a trace, and
30 ms in the model. All model figures above this section have the barrier.

### The 1 Gbit/s gap

A trace showed that one snapshot takes 11 s to copy on that link. The 16 stages took turns in 32 steps,
so one was always copying, and every step waited for that stage's update log.

| Version | Flow | Reduce | Prepare | Median step |
|---|--:|--:|--:|--:|
| Before | 3.69 | 0.79 | 2.31 | 6.78 |
| Stages on different machines write their snapshots in the same step | 3.47 | 1.01 | 1.74 | 6.52 |
| Also one delta a step for reserve workers | 3.45 | 0.94 | 1.68 | 6.24 |

The first two runs have 10 measured steps, and the second has no snapshot among them. In the third, the
two steps around a snapshot took 9.0 and 7.3 s. The third also has half an hour of unrelated commits.
Reduce varies by 0.2 s between runs, so Prepare is the clearer evidence.

Reserve workers used to fetch three deltas before each shadow share, all in the same attempt: 7.5 MB in
a window that holds 4 MB. Every third Prepare was 0.3 to 0.5 s longer. The bytes are the same now.

| Not built | Why |
|---|---|
| Pace the snapshot over its interval | It costs the same link time in every step, and lengthens the log that a recovery replays. |
| The backup builds the snapshot by replay | No traffic, but a second state of 6.5 GB and 32 optimizer steps on a machine that runs its own stage. |
| Start the flow before the update log is stored | It would gain about 0.8 s at 1 Gbit/s and under 0.1 s at 10, and needs attempts that depend on an uncommitted step. |

At 10 Gbit/s, these changes and the next two sections' did nothing measurable: 3.12 s before, 3.11 s after.

### Links that change, measured

The runs have four changes a step (`link_change_seconds=300`), twice the earlier rate, and the same
sequence of links. Steps 6 to 47:

| Version | Median | Mean | Slowest step |
|---|--:|--:|--:|
| With the two fixes of the second round | 3.53 | 3.71 | 6.11 |
| With the third round's changes | 3.32 | 3.53 | 4.67 |

The second round's fixes had already met the target. In 9 of the 12 slowest steps of the first run, an
upload from a link that had slowed down used its whole deadline of 0.8 to 2.1 s, and the redo began
only then. The verifier now extrapolates the upload's rate after a quarter of the deadline, and such
uploads are typically abandoned after 0.45 to 0.75 s. A link that slows down in mid-upload is still
noticed late, because the mean rate lags. The run did not separate this change from the others.

A deadline in proportion to the bytes received was the first idea. It fails at real size, where a
worker may compute for longer than the grace period before its first byte.

### Fibre and DSL

With 40% symmetric fibre and 60% DSL, the queue model's worst of eight draws took 4.40 s. A stage with
few fibre links estimated its pass as if fibre carried it, although the share limit forbids that. Most
deltas then seemed far too late, the median capacity collapsed, and the few DSL workers with a timely
delta reached the same limit as fibre.

| Variant, queue model, mean and worst of 8 draws | Default | Wide sigma | Fibre and DSL |
|---|---|---|---|
| Before | 2.17, 2.44 | 2.92, 4.52 | 2.87, 4.40 |
| Pass time from the limited shares (kept) | 2.18, 2.42 | 2.92, 4.52 | 2.65, 2.92 |
| Limit the capacities before the delay factors | 2.18, 2.44 | 2.92, 4.52 | 2.87, 4.40 |
| No delay factor below 0.3 | 2.18, 2.39 | 2.94, 4.55 | 2.70, 2.92 |

The real cluster did not show the fault on that draw: 3.73 s before and 3.61 s after, with flows of 1.94
and 2.02 s. Its Prepare phase is longer than the model's, which probably hides the late deltas. The gain
is therefore shown in the model only.

A share limit relative to the mean would let a few fibre links carry more. It was not tried, because it
lets a few fast attackers carry more too.

### The upload target

The slowest upload of the first stages ends every step. In a queue model that charges 0.12 s for the
start of an upload after the flow, mean and worst of 12 draws:

| Variant | Step | Upload MB a stage | Kept |
|---|---|--:|---|
| First stages may take 1.25 budgets | 2.25, 2.58 | 2.82 | |
| 1 budget | 2.22, 2.50 | 2.69 | Yes |
| Later stages 0.25 in place of 0.75 | 2.25, 2.55 | 2.56 | No: fewer bits for no time |
| 0.75 and 0.25 | 2.18, 2.48 | 2.24 | No: a fifth fewer bits for 3%, with the loss unmeasured |
| Minimum share 0.07 in place of 0.1 | 2.25, 2.52 | 2.80 | No: some selected workers would get no task |
| Every worker uploads when its share is done | 2.22, 2.48 | 2.82 | No: the model has no dropped microbatches |

No simple change gains more than 3%, which is below the noise between two sets of machines.

### Joining workers

`benchmarks/joining_workers.py` restarts only workers that are too slow to be selected, so that
downloads are separated from lost shares, and it cuts each download's connection halfway. With 23
downloads a step, the median step was 3.19 s against 3.12 s, and the mean 3.26 s in both, over steps 6
to 19. From step 8 on, the medians are 3.23 and 3.04 s, so the noise is as large as the effect. All 329
downloads resumed without repeating a chunk that the worker had stored. Nothing needed a fix.

### On 16 machines

With 48 attackers, a 1 Gbit/s verifier took 5.62 s (6.6 s before): flow 3.26, Reduce 0.65, Prepare 1.64.
The queue model gives 4.61 s. The rest looks like computation, which the model leaves out: 0.3 s of it is
in Prepare, and most of the remainder in the flow. Seeds 0, 1, 2 and 101 took 2.56, 2.61, 3.12 and 2.57 s,
against 2.65, 2.85, 2.71 and 2.73 s in 0.2.0. Those are other machines, and faster upload checks are in
the difference, so it is no measure of the scheduler. Seed 2 alternated between 2.3 and 3.2 s and dropped
370 microbatches, which suggests second Reduce rounds. It had no trace.

## Wrong guesses

- An upload shorter than a quarter of the flow counted as free, so that loopback runs select everyone.
  That fed back: a slow flow selected slower workers, which slowed the flow. With a 1 Gbit/s verifier
  it selected 70% of the workers. The fraction is now a tenth.
- The uplink estimate first used all frames over 4 KB. On a busy verifier, a burst of hand-offs
  arrives in one read, and one estimate jumped from 7 to 72 Mbit/s. Such a worker got an 8-bit upload
  and was late. Long frames now take precedence.
- A worker with a slow downlink was marked late for its weight delta, and lost its share, although no
  task waited behind the delta. Only a waiting task makes a worker late now.
