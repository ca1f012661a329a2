# The CPU time of an audited step

## Problem

With audits and four steps in flight, `home` committed every 1.7 to 1.8 s, where the queue model gave
1.46 s. The verifier's event loop was 50% to 85% busy. `tiny` had fallen from 557 to 259 microbatches a
second. The goals were half the event loop's CPU time, and twice the rate of
`torch.distributed.pipelining`. **Both were missed.** The event loop's time did not change measurably,
and `tiny` reached 1.7 to 1.8 times that peer.

"Zen 5" is a shared machine with a load average of 25 to 300, on which the same run varies by 25%.
"Zen 3" is 16 virtual cores of a machine that ran nothing else, but whose host has other tenants.

## `home`

A sampling profile of 11 middle stages on 16 Zen 5 machines, at `e9413fc`, which has the first five
changes below. It includes the cost of two tracing hooks.

| Event loop | ms for each step |
|---|--:|
| Socket and TLS calls | 240 |
| Audits: cases, draws, requests and reviews | 90 |
| Residual decompression | 60 |
| Link emulation | 55 |
| Inspection of hand-offs | 45 |
| Garbage collection | 25 |
| All, with the interpreter's time elsewhere | 890 |

A verifier sends 1,370 messages in a step, and receives about as many. Each finds the caches cold:
`measure_cells` took 56 µs in a loop, and about 280 µs in a running verifier. A stage's workers need
5.3 core-seconds, of which matrix products are 2.4.

### Each change

The first four rows are medians of 31 alternating calls on Zen 5. The others are milliseconds for each
step in one profile before and one after, which is weak evidence.

| Change | Before | After |
|---|--:|--:|
| A kernel predicts the residual: compression, decompression | 76, 43 µs | 54, 31 µs |
| Kernels measure the hand-offs of an audit: five of `home`, one of 7B | 56, 1,855 µs | 25, 1,098 µs |
| A kernel rotates 1,600 sampled coordinates | 307 µs | 78 µs |
| Their projection makes fewer NumPy calls | 58 µs | 28 µs |
| A link's rate is estimated when a frame arrives, and stored | 20 ms | 9 ms |
| A report computes no deadline for a worker that has not waited long | 13 ms | Under 5 ms |
| An idle emulated link delivers a short message without its queue | | Within the noise |
| A small stage's uploads are summed on several threads | | Not measured alone |
| A small upload is sampled and checked on the event loop | 35 to 84 ms in threads | 48 ms on the loop |

The last change adds time to the event loop's own thread. It was kept because those threads made
hundreds of short NumPy calls under the interpreter lock, and a call returned after 12 to 17 ms on the
16 machines. Its effect on the step was not measured alone.

Compressed payloads are the same bytes as before for 1,002 random pairs. Claims differ by at most
1.3e-6 of their unit, against a tolerance of 2e-4, for factors from 0 to 3e37 and with NaN and infinity.

### Result

Three stages on Zen 5: medians and ranges of three alternating runs of 14 steps. `35a7313` also has the
cheaper Muon, further audit checks and other scheduling changes.

| Seconds for each step, middle stage | `cdad8ec` | `35a7313` |
|---|--:|--:|
| Event loop | 0.72 (0.66 to 0.83) | 0.77 (0.67 to 0.79) |
| The verifier's other threads | 0.24 (0.22 to 0.28) | 0.19 (0.17 to 0.19) |
| 30 workers | 3.6 (3.4 to 4.2) | 4.0 (3.5 to 4.0) |
| Prepare, wall time | 0.40 (0.38 to 0.41) | 0.28 (0.28 to 0.37) |

Halving the event loop's time needs fewer messages, or a transport outside the interpreter.

## `tiny`

Audits need two workers a stage. Three were slower than two: 250 against 305 microbatches a second.
With four steps in flight all 16 cores are busy, so goodput now follows CPU time, which it
[did not before](hand-off-cost.md#tiny). That reverses the earlier choice of small tasks.

| Change | Its own gain |
|---|---|
| The kernels above | 259 (256 to 261) to 305 (259 to 358) microbatches a second on Zen 3 |
| Audit groups of 16, not 6 | 4% less CPU time on Zen 5 |
| Then tasks of 16, not 8 | 6% more |
| Then 32 for both | 14% more |

The last three rows are from four simultaneous runs. Tasks now have up to 8 microbatches for each step
in flight, if the link carries them in 5 ms. Large groups would let a colluding auditor pass a larger
forgery. They are therefore used only if the quorum is 2, which assumes at most one hostile worker,
and every group is audited.

| Zen 3, three rounds each | stagewise | 0.3.0 | The peer | Ratio to the peer |
|---|--:|--:|--:|--:|
| `cdad8ec` | 256, 259, 261 | | 186, 191, 203 | 1.4 |
| `35a7313`, on a contended host | 274, 295, 332 | 401, 359, 589 | 111, 102, 217 | 1.5 to 2.9 |
| `59b661f` | 332, 336, 361 | 474, 521, 537 | 197, 184, 207 | 1.7 |
| `a89a40b` | 367, 358, 390 | | 202, 209, 195 | 1.8 |

At `59b661f` a step takes 7.7 core-seconds in the workers and 4.1 in the verifiers, against 3.2 and 3.0
in 0.3.0. Each pass now runs twice. The weight gradient is computed for the upload, for the claims
and for the audit, because the groups and coordinates are named only after the upload.

## Failures

| Attempt | Result |
|---|---|
| Run a task of 32 in chunks of 8, for the cache | 372 against 367 microbatches a second on Zen 3. I had expected 10%. |
| The same for an audit | 74.5 to 72.2 ms for 256 microbatches on Zen 5. Kept, as one line. |
| Bands of 32 or 64 rows in the backward product, or a prefetch of the first band | 0.83 to 0.97 ms against 0.88 ms, with cold weights. |

Not built:

- **Rarer garbage collection** would save up to 4% of the event loop. A reference cycle can retain
  gigabytes at real size, and the collector counts only objects.
- **Inspection on threads** would move 5% off the loop, and add a thread hand-over to each of the 32 seals.
- **A Huffman decoder as a kernel** could save a part of 4%. It would parse hostile bytes without
  bounds checks.
