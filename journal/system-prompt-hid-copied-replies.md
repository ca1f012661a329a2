# A shared system prompt hid copied replies

Found by a model tester, who broke [an earlier fix](faults-in-the-data-fixes.md).

**Symptom.** Every held-out reply was training data with another short prompt, and all conversations had one system prompt. `init` estimated 31% near-duplicates, and `evaluate` reported a held-out loss of 2.99, against 3.35 on new replies.

**Cause.** A copied reply suffices if it is three fifths of its conversation, and the system prompt counted in that fraction.

**Fix.** The fraction omits each token that a passage of the template covers. [That broke two other cases](template-rule-biased-the-held-out-loss.md), and now applies only to prompts. Counting passages had failed, because a passage near the template is ignored too, which leaves few of a short prompt.
The template is found among all passages. The sample of an eighth that a large corpus looks up would leave about a sixth of its tokens uncovered (computed for passages of 13 tokens).

| The testers' scripts | Before | After |
|---|---|---|
| Copied replies behind a system prompt | A loss of 2.99 | No held-out loss, with the cause |
| Classification, where new conversations give 0.407 | 0.351 | 0.351 |

**Cost.** At the limit of 2 million checked tokens, opening chat data took 1.1 to 1.2 s against 0.4 to 0.7 s, and with 3,000 tokens 0.02 s against 0.01 to 0.02 s (two alternating runs on busy cores). Text is not affected.

**Test.** `behind_a_shared_system_prompt` in `tests/data/test_chat_samples.py`, also with a long distinct prompt.
