# A constant loss offset passed the task with known losses

**Found by** an independent model tester of the audits. All three workers of the last stage added -0.5 to every loss but the first token's, and 30 of 30 steps committed.

**Cause.** The verifier did not know the softmax normalizer of its test input, so it compared the later tokens only with each other.

**Fix.** The input has one nonzero channel. Its logits are a multiple of one column of the head, which gives every loss without a matrix product.
On real processes the same attack now commits no step, with 15 refusals.

**Cost.** The verifier reads one column in each attempt. By calculation, the largest update with which a last stage can answer falls by the square root of `hidden_size`.
An offset within the [tolerance](../docs/verification.md#known-losses) still passes. The new input has not run on a pretrained model.

**Test.** `test_p6_hostile_stage_commits_no_loss_with_a_constant_offset`.
