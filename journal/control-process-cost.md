# The verifier's cost for each message

On `tiny`, verifiers take 40% of the CPU time, and with 2,048 workers the control process fills a core. The profile is flat.

The figures are percentages of the verifiers' event loops, from a `SIGPROF` sampler in real processes. "Two workers" is `tiny` with four stages of one layer.
"Thirty" has three stages, 30 workers for each, and 16 tokens. Each cell is one run on three Zen 5 cores of a machine with a load average near 50,
where absolute times varied by a fifth.

| Change | Workers | Before | After |
|---|---|--:|--:|
| Undisputed claims with equal reviewers share one `Vote`: all of `_Audit.run`. The second run also skips the strike count of a clean record. | Two | 14.3 | 7.6 |
| The cycle collector runs by time: every 2 s or more, and for at most 1% of the time | Thirty | 11.0 | 3.7 |
| `find_references` creates no generator for a leaf, and `find_holder` does not call it without relays | Thirty | 2.2 | 1.2 |
| A request within its allowed time gets no deadline computed | | Not measured | |

## The collector

[An earlier estimate](step-cpu-time.md#failures) was 4%, and a sampler hides the collector in whichever function allocates. `gc.callbacks` showed 11%.
Larger thresholds alone were rejected again: in a steady state the count of objects does not grow, so a cycle would never be freed.

The timed collections then took 35 to 77 ms, and each found 10,000 to 30,000 objects. Their strongly connected components showed a new cycle between
`RunningSum` and `Uploads`, which retained every hand-off of an ended attempt. Both "thirty" runs of the table had it, so a part of their difference may be its cost.
Without it, a collection on `tiny` takes 12 ms and finds about 50 objects. `test_ended_attempts_are_released_without_the_cyclic_collector` covers it.

## What remains

With two workers: TLS and sockets 22%, the statistics of hand-offs 14%, the upload's checksum 7%, the optimizer and the store 5%.
With thirty, sending and finishing requests takes about 18%, and drawing auditors 8%. A worker spends 57% in the exact kernels, 9% in TLS, and has no other item above 3%.

## `tiny` on the final code

The manual's command at `3870ad35`, on 16 Zen 5 cores. **Other jobs saturated them**, with a load average of 120 to 206 on 32 cores. Time sufficed for two
alternating rounds, not three.

| | Microbatches a second | Verifiers' CPU for a step, s | Workers', s |
|---|--:|--:|--:|
| This release | 161, 171 | 4.06, 4.02 | 5.16, 5.09 |
| 0.5.0 | 183, 196 | 3.59, 3.87 | 4.69, 4.99 |
| `torch.distributed.pipelining`, 1F1B | 62, 67 | | |

The ratio of 2.5 to the peer does **not** show that the target is met. The peer has 16 processes against our 49, so it gets less of a contended core, and each
delay stalls its lockstep. The manual keeps the earlier figures, which miss the target. The load fell during the runs, which favours 0.5.0, but its CPU time
was lower in both rounds. So the changes above have not made `tiny` faster than 0.5.0.

## What failed

| Attempt | Result |
|---|---|
| The [TLS kernel](tls-kernel.md) on the event loop of every node, without threads | Slower than uvloop at each size: 66 against 56 µs for an echo of 4 KB, and 1,610 against 1,140 µs for 500 KB. It makes one or two system calls for each record. |
| OpenSSL's read-ahead with 128 KiB, and buffers that it does not release, in the threads | 6.2 against 6.5 ms for an echo of 1.5 MB, in four alternating runs that spread by 15%. Not kept. |
| **Wrong guess:** that workers repeat forward passes on `tiny` | The first profile had shortened the pipeline without removing layers, so its stages exceeded `MAX_SAVED_BYTES`. |

## Not built

- **One message for all chunks.** `WeightsChunk` resumes after a reconnection and completes by its size, `DeltaPart` does neither and can pass a relay, and
  `FetchUpload` is a request for bytes. One type would need a flag at each place that now tests the type.
- **Several connections for a worker without BBR.** At [6 Mbit/s each](real-tcp.md), a typical uplink needs about 14, with each frame striped across them.
  The relays' channels order whole requests, so they are no base for that.
