# Omitting the template biased the held-out loss

Found by a model tester, on separate processes, in [a fix](system-prompt-hid-copied-replies.md) that no release had (298b00e2).

| Symptom | Cause | Before | After |
|---|---|---|---|
| A classifier with a system prompt, 3 frequent labels and 15 rare ones | Without the system prompt, a label was three fifths of its conversation. Rare labels were omitted as copies, and frequent ones stayed as templates. | 0.460, against 0.650 on new conversations | 0.680 |
| Copied replies that share their first sentence | The template was subtracted from the replies too, which left them under three fifths | 1.07, against 1.35 | No held-out loss, with the cause |

**Fix.** A reply counts whole. The prompts' template is subtracted only if no whole reply is as frequent as a template. With such a label, the fraction is the one from before 298b00e2.
Replies are compared whole, because a label can be shorter than a passage.

| Other option, judged by reading | Result |
|---|---|
| Subtract only the prompts' template, always | Fixes only the second case |
| Omit frequent long labels too | The classifier has no held-out loss |
| Never omit a reply by itself if most replies are frequent labels | Still biased if those are under half |
| Call a reply a label from a number of copies on | Needs a constant between the tests' 20 and 100 copies, and depends on the corpus's size |

**Still open.** A set of long, equally rare labels looks like copied replies: in both, every held-out reply is training data with another prompt. Such labels are omitted after short prompts, and `init` warns above a fifth.
Behind a system prompt, that is a cost of 298b00e2, which I kept because the copies that it catches lowered the loss without a refusal. With a frequent label, a system prompt hides copied replies again.

**Tests.** `rare_label_behind` and `with_a_shared_opening` in `tests/data/test_chat_samples.py`. [A later rule](labels-and-copied-replies.md) has replaced this one.
