# A worker's memory and its repeated passes

## Problem

In float32, a `7b` microbatch saves 0.46 GB, a share has up to 98 of them, and four attempts are open.
A worker also retains five weight versions of up to 2.1 GB. The target is a card with 12 GB.

## Saved tensors

An executor saves up to 256 MB, which covers the small presets. Beyond that it keeps arguments on the
CPU. The cost of one microbatch, in forward passes:

| Design | Own work | Claims, 3 groups | Audit | Total |
|---|--:|--:|--:|--:|
| Everything saved | 3 | 0.7 | 3 | 6.7 |
| Each pass repeats the earlier ones | 6 | 2 | 6 | 14 |
| Audits run one microbatch at a time | 6 | 2 | 3 | 11 |
| The backward pass also sums the weight gradient (chosen) | 4 | 2 | 3 | 9 |

A dropped microbatch invalidates the sum, and costs 3 more passes for each of the others. Subtracting
it was rejected: it may be non-finite, or large enough to leave its rounding error.

## Weights

Three versions are whole tensors: the oldest and the two most recently used. The others are rebuilt
from deltas of 54 MB. A second attempt's sum displaces one of the three unless the device has room, and
a third moves to the CPU. Claims and audits hold only their sampled blocks. Keeping old versions on the
CPU was rejected by analysis: each switch would move 2 GB over PCIe.

The bytes of live tensors were counted on PyTorch's `meta` device, with the other replicas and the
deltas added. That omits the allocator's and CUDA's overhead. Nothing was timed on a GPU.

| Tokens | First stage | Middle | Last |
|---|--:|--:|--:|
| 512 | 10.1 GB | 7.5 GB | 9.8 GB |
| 2,048 | 11.6 GB | 9.2 GB | 11.7 GB |

## Running out of memory

A worker declares its largest share, and lowers it to three quarters of a share that failed. With
four workers that fail above 24 microbatches, and 128 in a step, one attempt was refused and each later
step committed 96.

## The disk cache

A verifier keeps about 30 deltas, beyond which a download is smaller. A file that always stayed that
recent would write about 460 GB a day at 10 s a step. It is therefore written only at an exit, and a
killed worker downloads again.
