# Qwen2.5 and Qwen3 without new kernels

## Problem

Qwen2 adds biases to the queries, keys and values. Qwen3 normalizes each query and key head, and its heads need not divide the hidden size.
Both use YaRN for long contexts. Each new arithmetic operation costs three implementations with equal bits.

## Choice

| Feature | Built from | Not built |
|---|---|---|
| Bias | An embedding with one row, passed as the product's residual. Its gradient is the embedding's 24-bit sum. | A product with a column of ones, which has only 15 bits; two new kernels |
| Query and key norms | The existing norm on rows of one head. The only new operations copy columns. | A norm inside the attention kernels, which would save two copies of the projection in each pass |
| YaRN | Other frequencies, and its factor in the rotary tables. Logarithms are decimal. | A factor in the scores, which needs a kernel argument |

Llama's digests are unchanged, so the kernel version stays 1. YaRN's `beta_slow` and `beta_fast` count periods in the original context,
as Llama 3.1's two factors do, so they share those settings.

## Checks

- Losses of imported models and logits of exported ones equal `transformers`' within float32's default tolerance.
- Each parameter's gradient is within 0.1% of float64 autograd.
- The upload checksum confirms true gradients with biases and gains perturbed by 0.2, and flags all four gross corruptions. It needed only
  separate roles for these vectors: it would otherwise take a head's gain for that of the residual stream.
- Without routine audits, seven attackers that send noise or doubled values, one for each stage and tensor, were evicted with nothing committed.
- The real Qwen checkpoints could not be downloaded. SmolLM2-135M, converted to Qwen2 with biases of 0.01, [trained on real processes](chat-data.md#checks).

## Traps

- **The known losses assume that zero tokens stay zero.** A value's bias changes them, so the last stage would have stalled. With biases, only the
  large tokens of that task are checked. Their tolerance is wider, so a Qwen2 stage of only attackers can offset its losses further.
- Qwen3's `head_dim` defaults to 128 at any hidden size, so an export always names it.
- `AutoTokenizer` gives every `qwen2` model Qwen's own pre-tokenizer, whatever its files say. With SmolLM2's vocabulary, that changed the IDs.
- Small vectors lower the alignment of a stage, which is the greatest common divisor of its sizes. With heads of 128, the replica's delta has blocks of
  128 instead of 256, which makes it a calculated 6% larger. Padding would avoid that, and was not built.
