# `evaluate --data` had the end token and the mask of a later revision

A model tester found both, in a run that trained on text for 100 steps and then on conversations.

| Symptom | Cause | Fix | Test in `tests/deployment/test_chat_run.py` |
|---|---|---|---|
| A text file gave 4.2013, and its token file 3.7723 | Its documents ended with the token that ends a turn, which came from the current files | The last trained revision with text decides | `keeps_its_end_token` |
| Step 100 gave 3.7950 before the revision, and 3.7733 after it | The mask was that of the current revision | It is that of the step's revision, unless a release up to 0.6.0 recorded it | `like_the_revision_of_the_step` |

Both scripts now give equal values.

A revision with text and conversations lists both end tokens. They are told apart by the current files and by revisions without text, and otherwise the tokenizer's own is used.
A field for the text's token would be simpler, but the earlier records would still need this rule.

The same tester found that a next phase on conversations forgot `--parse-special-tokens`: 4.2841 against 3.7893. The last version of each earlier phase now counts too (`like_the_earlier_phase`).
