# Labels counted as copies, and copies as labels

Two open cases of [an earlier fix](template-rule-biased-the-held-out-loss.md), and a model tester's lead on a label beside a distinct short reply, which a test reproduced.

**Cause.** One frequent reply among the held-out conversations decided whether a source was a classification task. Equally rare labels lack one, and copied replies can have one beside them.
Both tests draw their replies with one generator, so only the counts can tell them apart, and the held-out part is too small a sample for those.

**Fix.** A third pass hashes every reply of the source, and counts its distinct conversations. The recurring replies are labels if they have on average at least as many conversations as there are such replies.
The rule has no constant. Labels are ignored like a template. In any other source, even the most frequent long reply counts as a copy. Without that, the loss of 200 labels by Zipf's law covered only the most frequent one.

The table has the omitted share of the held-out conversations, without and with a system prompt. Replies have 60 hexadecimal digits and prompts 16, and a tenth is held out.

| Replies | Conversations | Right | Before | After |
|---|--:|---|---|---|
| 40 equally frequent labels | 3,000 | 0% | 100%, 100% | 0%, 0% |
| 77 equally frequent labels | 10,000 | 0% | 100%, 100% | 0%, 0% |
| 3 frequent and 15 rare labels | 3,000 | 0% | 16%, 0% | 0%, 0% |
| The same | 600 | 0% | 43%, 0% | 0%, 0% |
| 50 labels by Zipf's law | 5,000 | 0% | 64%, 0% | 0%, 0% |
| 15 short labels, each before a distinct short reply, on shared passages | 800 | 0% | 100% | 0% |
| 150 replies with 20 copies | 3,000 | 100% | 100%, 100% | 100%, 100% |
| 400 replies with 6 copies, and one label | 3,000 | Over 80% | 83%, 0% | 100%, 100% |
| 40 labels | 500 | 0% | 100%, 100% | **100%, 100%** |
| 200 labels by Zipf's law | 5,000 | 0% | 84%, 0% | **100%, 100%** |

After 100 steps of `local` on 40 labels, `evaluate` gave 1.820 on 41 samples, where the old rule left 12 samples and gave 1.848. New conversations gave 1.787.

| Other option, judged by reading | Result |
|---|---|
| A reply is a label from 16 conversations on | 150 replies with 20 copies count, and a classifier loses only its rare labels, which lowers its loss |
| A reply is a label if its count exceeds its rank | The same bias |
| Count passages in the second pass | Cannot tell a label from a reply with an edited end, or from one conversation that is repeated |
| Require most short replies to recur, in place of two fifths | Holds out a copy that differs in one of two replies |

**Still open.** The last two rows. With a system prompt, the last is worse than before, but it gives no loss in place of a wrong one. If some of those labels are short, only they remain, and the loss is biased.
No rule on the file alone is right for all inputs, because 400 labels with 6 examples and 400 replies with 6 rewordings can be the same file. `more_labels_than_examples` is expected to fail.

**Cost.** Opening 250,000 conversations with 50 million tokens took 2.2 to 2.6 s against 1.9 to 2.2 s, and 0.85 to 1.0 s against 0.76 to 0.91 s with the cache (three alternating runs on two busy cores).
The cache has 16 bytes for each reply, and each start sorts them in memory. Text is not affected, and no training sample changes.

**Tests.** `-k label` in `tests/data/test_chat_samples.py`, and `most_frequent_one_alone`.
