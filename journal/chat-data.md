# Conversations: two flags in the labels

## Problem

Instruction tuning counts only the assistant's tokens, and packed conversations must not attend to each other. The last stage needs the
first mask, and every stage the second. Both must be part of a request, so that audits repeat them.

## Choice

**Both masks are bits of the labels.** A token file stores the first, and the sampler adds the second. Fingerprints, bundles, audits, takeovers and
relays then needed no change. A separate mask file would have needed its own hash, copy and pairing checks. The cost is 4 bytes a token, and files that
Megatron-LM cannot read. The held-out split hashes only the low 16 bits, so equal text stays on one side whatever its mask.

An earlier stage gets the labels without their IDs, so its workers still see no tokens, and nothing for a sample without a boundary. Positions do not
restart, because rotary attention depends only on distances.

**The coordinator divides.** A worker differentiates the sum of its counted losses over `sequence_length`, and the coordinator sends the
admitted count of tokens with `Prepare`. A mean within each microbatch would weigh the tokens of short replies more. The step's count in each request
is unknown until the seal, and a drop would change it.

**Workers return the losses of all tokens.** With zeros for the others, the loss features would depend on the mask. Only the reference of the last
stage's gradient is masked.

**Replies are found by counting end tokens.** `transformers` finds them only in templates with `{% generation %}`, which SmolLM2's lacks.
Comparing prefixes fails for a template that drops earlier reasoning. Special tokens inside a message are escaped, so a user's text cannot
become a reply.

## Checks

- Against `transformers` in float64 on each document by itself, the loss is within 1e-5 and the gradient within 0.1%, for all three architectures.
- Eight steps of Qwen3 on real processes equal a single process, under the history checker.
- SmolLM2-135M as Qwen2, with layers `[0, 15, 15, 0]`, two workers a stage and default compression: the first step's loss was 5.6096, against 5.6104 in one process.
  Ten steps admitted all microbatches, `stagewise audit` passed, and the export answered a question in the style of the data. The run was stopped there, at 13.7 GB of memory.
- I expected false flags from microbatches without a counted token, whose gradients are zero. In 300 steps of 12 microbatches without routine audits, none was
  dropped and nobody got a strike. Audited microbatches rose from 3,326 on the default corpus to 3,812.
- Of 43 variants of a chat file, 16 gave the same tokens, 18 had other text and so other tokens, and 9 were refused with the cause. None crashed.
- Without masks, the passes of `tiny` and `home` take 0.97 to 1.03 times as long as before, in medians of 21 alternating rounds.

## Open

- Since resolved: [replies are found by markers](chat-trains-on-wrong-tokens.md), and [samples begin at a conversation](replies-without-prompts.md).
- Tiles that a mask hides are still computed.
