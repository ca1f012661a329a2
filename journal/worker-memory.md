# Every 7B stage in 8 GB

## Problem

Most gaming PCs have 8 GB of GPU memory. A worker needed up to 10.7 GB there, and 11.3 GB of system memory. A vocabulary of 32,256 doubled the latter,
because PyTorch rounds each of five pinned buffers up to a power of two. The head and the loss were already computed in chunks.

## Changes

The gains are calculated from the sizes at the last stage, which has 536 million parameters. They were measured only together.

| Change | GPU, GB | System, GB |
|---|--:|--:|
| The replica advances in place, and newer versions are rebuilt one weight at a time | −1.5 | |
| One partial sum on the GPU instead of two | −2.1 | |
| The hash reads ranges of 32 MB instead of a whole copy | | −2.1 |
| One offloaded sum instead of four. Others are discarded, and computed again at the upload. | | −6.4 |
| Large copies are not pinned | | 0, or −10.7 at 32,256 |
| An offloaded sum keeps only the nonzero rows of the embedding (first stage) | | Up to −0.5 |

Spare memory holds further sums first, and then further prepared versions. A backward pass evicts no sum: without room it skips the weight gradient, and the
upload repeats the passes. That is a calculated 83 ms a microbatch at 15 TFLOP/s, against 0.4 s for each exchange of sums.

## Results

From `benchmarks/kernels/worker_memory.py`, without spare memory. **GPU figures are traced** on tensors without values, so they omit fragmentation and CUDA's context.

| Stage | GPU before, GB | Traced | Required |
|---|--:|--:|--:|
| `7b`: first; middle; last | 9.73; 7.83; 10.36 | 6.37; 4.81; 6.10 | 7.03; 5.18; 6.85 |
| Llama-3-8B at 4,096 tokens: embedding only; three layers; head only | | 8.75; 10.92; 6.21 | 9.46; 11.76; 7.12 |

At the last `7b` stage, the resident set peaked at 3.47 GB over ten steps, against an estimate of 4.19 with the process. With two offloaded sums it was 5.21.

## Layers for each stage

Balancing by parameters changes no preset: at `7b`, a third layer is larger than the embedding. Llama-3-8B gets `[0, 3, 3, 3, 3, 2, …, 2, 0]`. Its largest stage falls from
961 to 654 million parameters, and the largest GPU requirement from 16.3 to 11.8 GB, while four middle stages rise from 8.2.
A stage without layers needed no change of the statistics. The setting's own default is `even`, because old ledgers omit it.

## What failed

- **The start-up test became the peak.** On the whole stage it needs a calculated 9.6 GB. One layer and two chunks of the vocabulary still took 5.05 GB, because the
  float32 upload copies the gradient twice. It now hashes the gradient itself. It peaks at 3.43 GB, but its freed buffers then stayed resident during
  the download, for a total of 5.19. With their release, the whole run peaks at 3.58.
- After a strike, an audit's two sums replaced each other at every microbatch, and a step with shares of two copied 50 GB to the host. Deferring the second sum left 33 GB.
- A CPU worker peaked at 4.22 GB against an estimate of 3.66, at hidden size 2,048. It cached weights in the room of released sums, whose buffers stay resident. Without that, and with one sum fewer, it
  peaked at 3.79 against 3.31. The next section has the rest.
- A list in `stage_layer_counts` stopped the coordinator, which compared a tuple with the ledger's list.

## Saved activations were limited for each attempt

I suspected the heap and the pool of spare buffers. But the 268 MB of saved activations were a limit for each executor, and the estimate counted it once.
A `7b` microbatch exceeds it, and `home` never reaches it, so only sizes between them showed the error: at hidden size 2,048, each of four open attempts saved 246 MB.
All executors of a worker now share the limit. Raising the estimate instead would have cost every such worker up to 1 GB.

    python -m benchmarks.kernels.worker_memory --device cpu --stage 15 --share-size 2 --strikes 1 --interleave --self-test \
        --set model.hidden_size=2048 --set model.intermediate_size=5504 --set model.head_count=16

The resident set peaked at 3.96 GB before, and at 3.07 GB after, against the estimate of 3.31.

Three such engines of a middle stage, which requires 2.81 GB, also ran at once with their caches on, at 32 tokens. Each was told that the machine had 11 GB, less the
three real resident sets. Their sum peaked at 8.7 GB.

## Fragmentation

No GPU was available, so I replayed the traced allocations of ten steps in a throwaway model of PyTorch's caching allocator: best fit, split blocks, and
a release of the unsplit segments when an allocation fails. **These results are simulated.** The limit is the requirement, and a cell counts the releases.

| Stage | Reserved without a limit, GB | Default allocator | `max_split_size_mb` 512 | **256** | 128 |
|---|--:|--:|--:|--:|--:|
| `7b`, first | 8.0 | 1 | 1 | 150 | 203 |
| The same with a strike | 8.0 | Out of memory | Out of memory | 314 | 373 |
| `7b`, middle | 5.8 | 1 | 1 | 157 | 199 |
| The same with 2 GB to spare, as on an 8 GB card | 8.2 | Out of memory | 8 | 8 | 76 |
| `7b`, last | 7.2 | 1 | 15 | 21 | 260 |
| Llama-3-8B at 4,096 tokens: embedding | 11.1 | Out of memory | 29 | 29 | 27 |
| Three layers | 12.7 | 1 | 1 | 101 | 197 |
| Head | 7.8 | 1 | 1 | 1 | 1 |

A small tensor lands in the block of a released sum, and the next sum then needs a new one. With 256, every case fits, and 0.4 GB more leave at most 15 releases.
Their cost is unmeasured. Expandable segments would avoid them, but do not exist on Windows.

Windows pages a GPU's memory instead of failing an allocation, so the allocator would never release its cache there. The worker therefore sets its limit to the memory that is free at its start.

## Open

- The embedding's gradient is dense on the GPU, because the codec encodes the flat vector. The last stage's is as large, so sparsity there would admit no smaller GPU.
- A worker with a strike and no spare memory prepares and hashes its second copy for every request. That is most of the 33 GB.
- After a device error, the replica can no longer be saved from a copy in system memory, so the next start downloads it.
