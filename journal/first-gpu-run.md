# The exact kernels on a real GPU

An H200 ran commit `17981b62`. Every digest equalled the processor's at the first try. The medians are in [the manual](../docs/arithmetic.md#gpus).

| Milliseconds for a 7B microbatch, three rounds | Alone | In batches of 4 |
|---|---|---|
| `cuda` | 9.4, 8.1, 8.7 | 6.2, 6.2, 6.2 |
| float32 | 30.7, 33.0, 31.2 | 26.8, 26.8, 26.6 |
| bfloat16 | 7.8, 8.0, 7.0 | 9.4, 2.5, 3.4 |
| `cuda-library` | 317, 270, 178 | 79, 84, 70 |

Three misses:

- **A step took 1.6 to 2.2 s of the processor**, against a [projection](gpu-worker-step.md) of 0.8 and a target of 1. Audits took 0.8 s, the
  worker's own passes 0.3, and other threads, which hash the replica, 0.5. A small cluster ran beside it.
- **The allocator reserved 9.3 GB** for tensors that peaked at 7.84. The traced peak had been 7.83.
- **`cuda-library` takes nine times as long as float32**, so a GPU without Triton is slow.
