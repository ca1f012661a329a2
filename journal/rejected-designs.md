# The rejected designs on a running cluster

## Problem

The [update log](update-log.md) was chosen from byte counts, and the [scheduler](scheduler.md) and the
gain of the [codecs](gradient-codec.md) from a queue model. Their alternatives had not been timed on a
running cluster.

## Method

`home` with 4 stages of 12 workers and 96 microbatches, so that 4 cores (AMD EPYC with AVX-512) suffice.
Every node is a process, links are emulated, and verification is on. The code is `739c895`. The variants
ran alternately, beside other jobs on the machine.

```
python benchmarks/multi_machine.py --machines 127.0.0.1 --index 0 --secret TEXT --new --run-dir DIR \
    --steps 10 --warmup-steps 3 --set model.stage_count=4 --set model.layer_count=8 \
    --set local.workers_per_stage=12 --set training.microbatch_count=96 --set training.seed=S OPTIONS
```

## Results

| Variant | `OPTIONS` | Median step, seeds 0, 1, 2 | Mean | Where the time goes |
|---|---|---|--:|---|
| **As built** | | 2.31, 1.69, 1.59 s | 1.87 s | Flow 0.94 s, Reduce 0.79 s, Prepare 0.16 s |
| The full state in every step | `--hook rejected_designs:store_full_state` | 2.75, 2.33, 1.99 s | 2.36 s | Prepare 0.78 s |
| Equal shares for the selected workers | `--hook rejected_designs:use_equal_shares` | 3.01, 2.51, 2.04 s | 2.52 s | Flow 1.30 s, Reduce 1.02 s |
| Equal shares for all workers, 7 steps | The same, and `--set scheduling.participation=1` | 9.91, 7.54, 4.51 s | 7.32 s | Flow 2.98 s, Reduce 4.18 s |
| bfloat16 hand-offs | `--set compression.hand_off=bfloat16` | 2.72, 2.19, 2.19 s | 2.37 s | Flow 1.68 s, Reduce 0.50 s |
| No compression, 4 steps | The same, with `weight_gradient=bfloat16` and `weights=float32` | 32.8, 31.4, 24.2 s | 29.4 s | Flow 11.5 s, with the weight download; Reduce 17.7 s |

No run refused an attempt or evicted a worker. Every choice stands, on each seed.

- The full state adds 0.6 s to Prepare. Its 25 MB take 0.5 s on a verifier's link.
- The flow of 4 stages has 6 hand-offs in place of 30, so these rows understate the gains in the flow.
- The first run of equal shares on seed 0 took 3.93 s, while another job used the same cores. Three
  rows of that seed were repeated, and the table has the repetitions. The other two changed by under 1%.
