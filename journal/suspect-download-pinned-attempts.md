# A suspect's download made its verifier retain 20 attempts

**Found by** an independent model tester of the eviction policy. A worker with a memory fault got a strike, and downloaded its
weights again. Meanwhile its verifier grew from 1,060 MB to 1,650 MB.

**Cause.** A suspect needs weights on which it can be retested. If it had none, every recent attempt was pinned for it, each with
a copy of the embedding or the head.

**Fix.** A suspect that downloads pins nothing. One that lags pins one attempt, which stays the same until it has those weights.

**Cost.** A lagging suspect may need a few more deltas before its retest.

**Test.** `test_suspect_without_usable_weights_pins_at_most_one_attempt` in `tests/verifier/test_shadow_share_wait.py`.
