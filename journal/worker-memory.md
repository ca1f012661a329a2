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
  peaks at 3.79 against 3.31, so **the CPU estimate is still 0.5 GB low** there.
- A list in `stage_layer_counts` stopped the coordinator, which compared a tuple with the ledger's list.

## Open

- The embedding's gradient is dense on the GPU, because the codec encodes the flat vector. The last stage's is as large, so sparsity there would admit no smaller GPU.
- A worker with a strike and no spare memory prepares and hashes its second copy for every request. That is most of the 33 GB.
- After a device error, the replica can no longer be saved from a copy in system memory, so the next start downloads it.
