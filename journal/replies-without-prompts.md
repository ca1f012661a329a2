# Replies trained without their prompts

A known issue: samples were cut at any token, so a reply could count although its question was in another sample. A model tester measured it:
a step's loss was 10.2023, against 9.9305 in `transformers` with whole conversations.

| Option | Result |
|---|---|
| Keep the cuts, and do not count a conversation that began earlier | Its replies would never train, because the cuts are the same in every pass |
| Pad each sample with one token | Long constant runs change the statistics of the hand-offs by sample. Not tried |
| Choose the best fit among all conversations | Less waste, but a sample would no longer be consecutive tokens |
| **Begin each sample at a conversation, and leave the one that does not fit uncounted** | Chosen. The filler is real text of the same side of the split |

My first version dropped the conversations after a run's last full window, which matters for a small evaluation file. The last window now ends at the run's end,
and its leading tokens do not count.

A ledger stores only sample IDs, so stored runs must keep their samples. Only files that have `chat_template_hash` are packed, and that is part of their content hash.
A file that is prepared again is therefore new data, although its tokens are equal.

**Cost.** With conversations of 188 tokens, a pass has 36% more samples at a length of 256, 8.8% at 1,024 and 2.4% at 4,096. Opening 20,000 conversations took 0.04 s longer at most.

**Checks.** `tests/data/test_chat_samples.py`. The tester's script assumes that a pass has 3 samples, where it now has 5. With a whole pass, the loss is 9.5995 against 9.6004.
On the first two layers of SmolLM2 after two steps, `evaluate` gave 23.3225752 for 30 conversations, and `transformers` 23.3225755 for the export with its own mask.

A conversation that exceeds a sample was still cut. [It is now refused](long-conversations-were-cut.md).
