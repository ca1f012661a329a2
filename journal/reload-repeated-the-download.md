# `configure` made workers download their stage again

An independent model tester of the operator's commands found it. After a change of the learning rate, three steps took 16 s, where one takes 0.4 s.

**Cause.** New settings load the stage again directly after a commit. A worker on a slow downlink lacks the last deltas then, and the new feed had none.

**Fix.** The feed of the reloaded stage takes over the deltas, if its replica and codec are the same.

**Test.** `test_stage_that_is_loaded_again_causes_no_download` in `tests/verifier/test_worker_sessions.py`.

**Cost.** The retained deltas stay in memory across the reload. It was not measured.
