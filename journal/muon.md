# Muon on a verifier

## Problem

AdamW loses more to [stale gradients](../docs/training.md#stale-gradients) than Muon, and learns more slowly. Muon's
five Newton-Schulz iterations cost 10.4 GFLOP for a `home` stage and 43 TFLOP for a 7B stage, on the
critical path of each commit. A verifier must work without a GPU.

## Cost

`benchmarks/kernels/optimizer_step.py`, on virtual AMD Zen 5 cores. A step includes the replica delta, both
hashes and the log. One such core multiplies bfloat16 matrices at 230 to 290 GFLOP/s.

| Stage | Cores | AdamW | Muon | Muon's products at 260 GFLOP/s a core |
|---|--:|--:|--:|--:|
| `tiny`, float32 | 1 | 0.3 ms | 2.7 ms | |
| `home` | 1 | 5 ms | 37 ms | 40 ms |
| `7b`, two machines | 8 | 0.4 and 0.5 s | 16 and 23 s | 16 s |
| `7b`, load average 45 on 32 cores | 16 | 0.6 s | 28 to 34 s | 8 s |

No idle machine with 16 cores was available, and the GPU path has not been run.

## Options

- **One batch for each shape.** Tall matrices are transposed, so a stage has two batches and 30 matrix
  products, where a loop over matrices has 210. Each torch call must regain the interpreter lock.
- **Tiles of 512 on the task threads**, for large stages. One task for each matrix would leave 16 cores
  waiting for the 4.4 TFLOP of an MLP matrix. Tiles also skip the lower half of both symmetric
  products, which leaves 32 of the 43 TFLOP. Tiles of 1,024, contiguous copies of a panel and whole
  row panels all ran within 12% of the same rate.
- **Transposition in panels** of 512 columns: 139 ms for an MLP matrix, against 406 ms at once.
- **Fewer iterations.** At hidden size 128, 5, 4 and 3 iterations gave losses of 1.270, 1.275 and 1.267.
  Normalized singular values shrink with the width, so this says little about 7B, and 5 stays. It is
  the first thing to try there.
- **Exact integer products**, which a replay could repeat, were not built: a takeover would run up to
  32 orthogonalizations. The [log stores the result](update-log.md) instead.
