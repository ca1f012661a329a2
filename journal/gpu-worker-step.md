# What a GPU worker leaves to its processor

## Problem

With four auditors, a 7B worker handles 42.5 microbatches, five encoded uploads and one delta in a step. The target is 1 s of
processor time. No GPU was available. I timed the host's parts on one core, and ran the engine on tensors without values, which
counts its launches, its memory traffic and its live bytes on the device.

## Processor time

| Seconds a step | Before | After | Change |
|---|--:|--:|---|
| Hash of the replica | 0.26 to 0.30 | The same | |
| Decoding and encoding 85 hand-offs | 0.31 | 0.05 | On the GPU. Copies of the payloads remain. |
| Residual code of 17 results | 0.39 | 0.07 | Zstandard in place of zlib, and 6-bit hand-offs |
| Copy and digest of five uploads | 0.22 | 0.05 | The pinned buffer is hashed without a copy. |
| Expanding the delta, and 68 digests | 0.09 | 0.09 | |
| About 5,200 Triton launches, 9,600 other launches and 15,000 views | | 0.24 | Not timed: I assumed 25, 8 and 2 µs. |

The sum is a projection of 0.8 s. I had expected the launches to dominate, and had not counted the residual code at all.

CUDA spins while a thread waits for the GPU, which would turn all the GPU's time into processor time. A blocking event would cover
only the waits that we write. The worker therefore sets the context's flag through the driver, which covers those inside PyTorch too.
This call has not run on a GPU.

## After the first run on a GPU

[That run](first-gpu-run.md) took 1.6 to 2.2 s. No GPU was available afterwards, so **no gain below is measured on one**.

| Change | Counted on tensors without values, for one step |
|---|---|
| BLAKE3 of the replica in a Triton kernel | The 1.6 GB are no longer copied to the host. Their hash had taken 0.5 s. |
| One `addcmul` for each pass of the hand-offs' rotation, in place of two sums and a `stack` | 4,860 operations become 1,620 |
| Pack an upload's codes with in-place additions | About 1,800 fewer operations |
| One side stream, not a new one for each hash. The allocator caches memory for each stream. | The likely cause of 1.5 GB that were reserved and unused |

The hash kernel equals the library in Triton's interpreter, and compiles with Triton 3.6 and 3.9. A worker compares the two before it uses the kernel.

A step still has 14,700 operations, 5,900 Triton launches, 10,000 allocations and 20,000 views. The rotated `int6` codec, which came after the run, has about three quarters
of the operations. I project 1.2 to 1.8 s, so the target is probably still missed. The next step is to replay that codec as a CUDA graph, as
`numerics/cuda_graphs.py` in commit `0f8446d0` does. It was not kept: a graph cannot be tested without a GPU, and its private memory is in no estimate.

## Codec kernels

| GB of memory traffic | PyTorch operations | With one Triton kernel |
|---|--:|--:|
| One upload | About 180, estimated | 6.4 |
| One delta | 21 | 3.3 |

A worker without spare memory applies about nine deltas in a step, to rebuild versions. At an RTX 3060's 360 GB/s, the two
kernels save a calculated 2.4 s and 0.4 s a step. The upload's rotation rounds nothing, so its six passes are one product on the int8 units.
The hand-off codec stays in PyTorch: it moves 0.5 GB for each pass.

The reference back end moves the other codecs to the processor, but deltas stay on the device. A wrong delta kernel would therefore cause a
full download in every step, so it is compared with the processor before its first use.

## Memory

| GB, without spare memory | First stage | Middle | Last |
|---|--:|--:|--:|
| Live tensors at their peak | 9.73 | 7.83 | 10.36 |
| What the worker requires | 10.67 | 7.92 | 10.48 |

The peak is in the application of a delta. Before the kernel, its temporaries exceeded the requirement by 0.4 GB. Without Triton they
still do, by 0.04 GB.

Open: the count omits the allocator's fragmentation, for which 0.1 GB is little. If a real GPU runs out of memory at the
requirement, try `PYTORCH_CUDA_ALLOC_CONF=expandable_segments:True` first. An 8 GB GPU holds no end stage: the float32 replica, its
successor and one gradient are 6.4 GB there, before any prepared weights.

## Checks without a GPU

The code that came after the first run has still not met a GPU. These checks found no fault in it, and none of them executes a kernel:

| Check | Result |
|---|---|
| The PTX test with PyTorch 2.11 and Triton 3.6, the oldest supported, for compute capabilities 8.9, 9.0 and 12.0 | Every kernel compiles, has no inexact instruction, and fits the shared memory |
| Llama, Qwen2 and Qwen3 with masks on all three back ends, and every hand-off and upload codec, on tensors without values | No operation mixes devices |

`benchmarks.kernels.gpu cluster` read a field that the record of strikes no longer has, so a strike would have ended it with a traceback.
Its `step` now encodes `int2` uploads by default, and the measured 1.6 to 2.2 s were with `int1`.

Triton kernels for `int6` were considered and not written. They would save about 10,000 operations a step, which is 0.08 s at the 8 µs assumed above, of an excess of
0.2 to 0.8 s. The passes' own launches are the larger part, and only graphs remove those.
