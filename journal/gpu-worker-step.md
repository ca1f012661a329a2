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
