# Each reconnection started another shadow share

**Found by** an independent model tester of the verification. One fast worker of 20 answered each shadow share rightly, and
reconnected in place of answering its challenge. Its peers' repetitions left 3 commits in 90 s, against 18.

**Cause.** The attempt of the last share, and the running share, belonged to the connection.

**Fix.** Both belong to the worker ID. A worker gets at most one shadow share in an attempt, and none before the last has its verdict.

**Cost.** A worker that reconnects during a periodic share waits up to 10 attempts for the next.

**Test.** `test_reconnection_gives_no_further_shadow_share` in `tests/verifier/test_shadow_share_wait.py`.
