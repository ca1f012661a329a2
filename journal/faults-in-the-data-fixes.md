# Nine faults in the fixes of the data path

Found by a model tester who read those fixes and tried to break them. The sixth, seventh and ninth were in release 0.6.0 too.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `init --from-run --tokenizer` reset trained rows to the mean: a loss of 5.82 for 4.02 | With the token files moved, a remaining README made the source look like text, whose 256 bytes then counted as all the trained tokens. And only the last revision said whether another tool's files had been trained on. | A tokenizer's size counts only if the ledger has its fingerprint. That flag is carried over revisions and phases. | `no_row_counts_as_new` |
| After chat fine-tuning, `evaluate --data` ended text with the token that ends a turn: 3.86 for 3.30 | The recorded end tokens include those of conversations. | If the data has conversations, text gets the end token of the run's text, or else the tokenizer's. | `ends_a_turn` |
| Under `"auto"`, `evaluate --data` refused a file without boundaries | It resolved the value to `true`, which is the strict setting. | It sets the mask on its sampler. | `masks_like_the_conversations` |
| A masked run of 0.6.0 that changed to `"auto"` lost the mask there: 3.52 for 2.72 | Its ledger does not record the mask. | The run's token files count too, and the next start completes the record. | The same |
| The held-out loss of a classification task was 0.06 for 0.41 | A conversation was judged by its replies alone. Frequent labels counted as a template and stayed, and every rare one was a "duplicate". | Both the prompts and the replies must recur. | `only_with_its_prompt_and_its_reply` |
| An upgraded run that then removed its duplicates held out their originals | Its ledger had no list of them, and nothing completed it. | The first start records the list. | `after_an_upgrade` |
| A large corpus that was then deduplicated held out segments that had never been checked | The recorded held-out keys reached beyond the checked ones. | Only checked keys count as clean. | `never_checked` |
| A next phase of a run of 0.6.0 did not mask its conversations, and kept the schedule of 1,000 steps | It inherited the old defaults as values. | Those defaults become `"auto"`. | `does_not_inherit_a_default` |
| With gpt-oss's template, the turn of an empty tool result counted | A call ends with a token of its own, and an empty message has no marker that would show the overrun. | That token ends a reply if the next turn follows it. | `its_own_end_token` |

My first fix of the last one accepted any token that ends the probe's call. On TRL's templates it then cut DeepSeek's parallel calls before their end token, so the next turn must follow.

A further model tester broke the fix of the fifth: a long trained reply counted if its short prompt was reworded. A shared reply now suffices if it is three fifths of the conversation (`reply_after_short_prompt`).
That limit lies between the two testers' cases. A long fixed refusal after short prompts is therefore omitted too, because its loss is that of trained text.

A system prompt that all conversations share counted in that fraction, so the copies passed again: a held-out loss of 2.99 against 3.35 (`behind_a_shared_system_prompt`).
Counting passages in place of tokens fixed that case, but broke the classification task again (0.30 against 0.41), so I undid it. [The fraction now omits the template's tokens](system-prompt-hid-copied-replies.md).

The fix of the eighth also replaced explicit values that equal the old defaults, without a message. A run file cannot tell them apart, so `init` now prints each change and the option that keeps the value.

The fifth was a wrong guess of the design: I had thought about conversations that share a long prompt, and not about those that share a reply. The tests are in `tests/deployment/test_chat_run.py`,
`tests/data/test_chat_samples.py` and `tests/data/test_held_out.py`. The first start of a run of 0.6.0 now writes its data record again, about 100 KB.
