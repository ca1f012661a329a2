# `evaluate --data` accepted another chat template, and parsed tokens like an earlier revision

A model tester suspected both from the code, and tests reproduced them.

| Symptom | Cause | Fix | Test in `tests/deployment/test_chat_run.py` |
|---|---|---|---|
| A loss on prompts in a format that the run never had, with exit status 0 | Only the vocabularies were compared | The template must be one of the run's revisions, if any records one | `another_chat_template` |
| Special tokens were parsed although the last revision's text had none parsed | A revision with conversations was taken to have no text | `DataVersion.parses_special_tokens` is None if it has none | `only_a_revision_without_text` |

The second test replaces one that built the versions by hand, and so could not tell a mixture from conversations alone.
