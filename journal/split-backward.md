# Split backward pass against optimistic accumulation

A flagged microbatch must vanish from the weight gradients of stages that already ran it.

| Option | When a microbatch is dropped |
|---|---|
| Optimistic: autograd accumulates into `.grad` | Repeat both passes for the rest of the share |
| **Split: input gradient now, weight gradient after the seal** | Leave its rows out of one matrix product |
| Subtract the dropped microbatch's gradient (not built) | Impossible for NaN, and inexact for large values |
| One gradient for each microbatch (not built) | Needs 1.75 GB for each microbatch at 7B |

The split variant is hand-derived, because an autograd graph fixes the batch: a backward batch would
have to equal a forward batch, and hand-offs do not arrive that way.

## Measurements

`python benchmarks/kernels/executor.py`: thread CPU time in ms for one share of a middle stage, float32,
median of 40, weights rotated out of the cache. One core of an AMD EPYC with AVX-512, PyTorch 2.13,
other jobs running.

| Shape, batch, share | Variant | Forward | Backward | Weight gradient | Total | After one drop |
|---|---|---|---|---|---|---|
| `tiny`, 1, 8 | split | 3.84 | 4.85 | 1.68 | 10.4 | 1.19 |
| | optimistic | 6.33 | 10.69 | 0.09 | 17.1 | 6.97 |
| `tiny`, 8, 8 | split | 1.92 | 2.14 | 0.98 | 5.0 | 0.88 |
| | optimistic | 2.49 | 3.99 | 0.09 | 6.6 | 5.41 |
| `tiny`, 16, 16 | split | 3.48 | 4.40 | 2.06 | 9.9 | 2.04 |
| | optimistic | 4.57 | 7.63 | 0.11 | 12.3 | 10.54 |
| `home`, 1, 8 | split | 24.1 | 25.1 | 16.0 | 65.1 | 13.7 |
| | optimistic | 36.7 | 72.0 | 1.1 | 109.8 | 49.7 |

The split variant wins without any drop. The backward hop, which is on the critical path 16 times,
is 1.7 to 2.9 times shorter. Its cost is memory: each matrix's input and output gradient stay until
the attempt ends. Part of the gain is the choice of kernel below, which the autograd variant lacks.

## The matrix kernel

Microseconds for a [rows, 256] input and a [1376, 256] weight that is not in the cache:

| Kernel | Forward, 32 rows | Input gradient, 32 rows | Forward, 256 rows |
|---|---|---|---|
| `torch.mm` (MKL) | 623 | 596 | 2,619 |
| The same, operands swapped | 583 | 555 | 2,397 |
| NumPy (OpenBLAS) | 659 | 543 | 2,281 |
| **oneDNN** | 436 | 309 | 992 |
| oneDNN, weights packed in advance | 309 | | 1,002 |

Packing needs a second copy of the weights in every worker, and was rejected. On a [64, 64] input
the kernels are about equal, so `multiply_matrices` switches at 2 million multiplications.

**Failure: oneDNN for the weight gradient.** It took 12.3 ms in place of 16.0 on `home`. But its
inner dimension is the share size, and oneDNN caches a kernel for each shape. After ten share sizes
the private memory of a forked worker was 101 MiB, against 41 MiB with `torch.mm` alone, and
`malloc_trim` and a smaller kernel cache did not stop the growth. With oneDNN in the other two passes
only, it is 52 MiB. That matters with 480 workers on one machine.
