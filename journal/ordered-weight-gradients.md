# A weight gradient that does not depend on the schedule

## Problem

A share's weight gradient was one product over the rows of several microbatches, or a sum in the order of their arrival.
Reversing that order changed 62% of the values, so an auditor could not reproduce an upload's hash.

## Options

| Option | Why not |
|---|---|
| One product over all rows of the share | A column's step would depend on every microbatch, so a worker would have to keep them all. At 7B it keeps none. |
| An integer sum, in any order | It needs a common step before the first microbatch, or 8 bytes a parameter. |
| **A float32 sum of each microbatch's gradient, in the order of the request** | |

The alternatives were rejected on paper. With the ordered sum, an auditor streams one microbatch at a time, and a large stage
accumulates during its backward passes. It reuses that partial sum if its keys are a prefix of the request. Any other order is
correct too, but repeats both passes.

A stage that saves only some microbatches adds the saved ones before the next unsaved one. Otherwise its partial sum would start in
the middle of the share, and would never be a prefix.

## The repeated forward pass

No 7B microbatch fits `MAX_SAVED_BYTES`, so each backward pass repeated the forward pass, even in an audit, where it follows directly. All
executors of a worker now share one slot for the latest unsaved forward pass. An audit takes three products for each matrix in place of four,
and the slot holds no more than the pass itself needed.

## Memory

An unsaved backward pass adds each matrix's gradient at once and frees its operands. The head runs in chunks of the vocabulary, because
chunks of tokens would split the columns that the weight gradient quantizes. Logits beyond 64 MiB are recomputed.

| One microbatch, beside the weights and the gradient | Peak resident growth | `estimate_pass_bytes` |
|---|--:|--:|
| 7B, a middle stage | 0.32 GB | 0.54 GB |
| 7B, the last stage | 0.39 GB | 0.65 GB |
| The same on the reference back end | 0.83 GB | 0.65 GB |
| Llama-3-8B's last stage at 4,096 tokens | 2.9 GB | 5.4 GB |
