# Late zeros gave no strike

**Found by** an independent model tester. A worker sent only zeros, each 0.6 s late. Its first strike came after 23 to 42 attempts.

**Cause.** Peers take over a late share, and its results are discarded. [A short pause](short-pause-caused-backoff.md) is no failure, so
no shadow share followed until five pauses had used up the budget.

**Fix.** A worker whose admitted share was reassigned must pass a shadow share before the next. It gets no failure and no backoff.

**Cost.** After a pause, an honest worker has no admitted work for the time of one shadow share.

**Test.** `test_only_a_pause_beyond_the_task_timeout_is_a_failure` in `tests/verifier/test_deadlines.py`.
