# Store-and-forward against streaming

## Problem

Most of a `home` step is the latency of 30 hand-offs in sequence, and most of a hand-off is a
worker's uplink. With store-and-forward, each hop waits for the whole tensor. Streaming sends it on in
chunks, and the verdict catches up. A flagged tensor must still never be admitted.

## Options

| Option | What overlaps |
|---|---|
| **Store-and-forward** | Nothing within one microbatch |
| Cut-through: verifiers relay chunks, and a worker waits for its whole input | One worker's upload with the next worker's download |
| Token chunks: workers compute each chunk as it arrives | Also the uploads of successive stages |

Token chunks are possible because attention is causal. A chunk's output needs only earlier chunks, and
its input gradient only later ones, so the backward pass sends them in reverse order.

Step times in the queue model, which charges nothing for messages or computation. Each is the mean of
seeds 0 to 2:

| Variant | 10 Gbit/s verifier | 1 Gbit/s verifier |
|---|--:|--:|
| Store-and-forward | 2.13 s | 4.64 s |
| Cut-through, 8 chunks | 2.04 s (-4%) | 4.47 s (-4%) |
| 2 token chunks | 1.94 s (-9%) | 4.38 s (-5%) |
| 4 token chunks | 1.88 s (-12%) | 4.26 s (-8%) |
| 8 token chunks | 1.85 s (-13%) | 4.21 s (-9%) |

Token chunks were built. They include cut-through, which was not built separately.

## The prototype

Commit `df5761d` has it, with the setting `compression.chunk_count`. The next commit reverts it.

- A worker treats each chunk as a short sequence with its own key. Only attention sees the whole
  sequence. On the CPU kernels, outputs and input gradients equal those of a whole pass bit for bit.
- Each chunk is an `int8` record with its own outliers and residual code. The verifier relays a finite
  chunk at once, and joins the records into one ordinary payload after the last. The detector, the
  digests and the seal are unchanged, and see only joined payloads.
- If a worker fails before its first chunk was relayed, another worker takes over. After that the
  microbatch is dropped and queued again: a tensor from two workers would have nobody to blame.

With 4 chunks, 500 simulator seeds had no violation (`benchmarks/simulate_streaming.py` in that commit,
which also has the model above as `roofline_streaming.py`). After 400 steps of a 4-stage `tiny` model, two
seeds had validation losses of 1.603 and 1.635, against 1.618 and 1.616 with store-and-forward.

## Measured

`home` on 16 machines with 8 cores (AMD EPYC with AVX-512), with emulated links, 48 attackers and
verification on. The prototype was applied to `739c895`. The three variants ran alternately:

```
python benchmarks/multi_machine.py --machines HOSTS --index I --secret TEXT --new --run-dir DIR \
    --steps 20 --warmup-steps 8 --attack mixed,count=48 --set training.seed=S \
    --set compression.chunk_count=C
```

| Chunks | Median step, seeds 0, 1, 2 | Mean | Mean flow | Goodput, seeds 0, 1, 2 |
|---|---|--:|--:|---|
| 1: store-and-forward | 2.57, 2.78, 2.47 s | 2.61 s | 1.64 s | 99.7, 86.4, 87.6 |
| 2 | 2.58, 2.60, 2.31 s | 2.50 s (-4%) | 1.57 s | 93.9, 94.5, 110.4 |
| 4 | 2.73, 2.81, 2.64 s | 2.73 s (+5%) | 1.81 s | 94.0, 90.0, 91.6 |

Every run evicted all 48 attackers and no honest worker. Goodput covers only 11 steps, in which
the last attackers were still being evicted, so it varies more than the median. Streaming changes only
the flow, where 2 chunks gain 0.07 s, or 3% of a step.

The same machines with all links 4 times slower (`local.rate_scale=0.009765625`,
`local.delay_scale=0.4`), 12 steps and no attackers. These runs shared the machines at the same time.
A third pair was stopped before its first step.

| Chunks | Median step, seeds 0, 1 | Mean | Mean flow | Goodput, seeds 0, 1 |
|---|---|--:|--:|---|
| 1: store-and-forward | 8.78, 9.42 s | 9.10 s | 5.70 s | 28.7, 26.9 |
| 4 | 7.96, 8.06 s | 8.01 s (-12%) | 4.56 s | 30.3, 31.2 |

One of the two streamed runs queued 30 microbatches again and had a p99 of 11.4 s, against 9.5 s. The
cause was not examined. A 1 Gbit/s verifier was only modelled.

## Failures

- The first estimate of streaming, 4%, assumed that a worker needs its whole input. Token chunks have
  three times that gain in the same model.
- The model's best setting lost on `home`. A chunk costs as much processor time as a whole hand-off:
  both passes of a microbatch take 1.1, 2.1 and 4.2 ms in 1, 2 and 4 chunks, and the number of messages
  grows in the same ratio. Slower links make these costs relatively smaller, and the measured gain
  then equals the model's. The verifier's and the worker's parts of the loss were not separated.

## Choice

Store-and-forward stays. On `home`, the best setting gains 4% on average, and nothing on one seed of
three. It would need a second flow in the verifier and a new worker protocol. Adversary hooks and the
history checker would see chunks in place of sequences, and a worker that fails in mid-tensor would cost
a microbatch.

The choice may be wrong at 7B. The scale model divides transfer times by 10 but not the cost of a
message, so the slower links are closer to that case, and project a gain of about 10%. That needs a
measurement with GPU workers, and attention that does not repeat the whole sequence for each chunk, as
the prototype's does.
