# A worker got the full weights as often as it claimed to have lost them

**Found by** a model tester. A worker answered every task with `old_weights`, and got the stage's weights each time.

**Cause.** The verifier cannot check that claim, and an honest worker makes it after a memory fault, so it gives no strike. The failure's backoff did not grow either, because the worker never passed a probe in between.

**Fix.** The first download after a loss starts at once. Each further one on that connection waits 4, 32, 256 and then 512 attempts after the last, like work after failures.
It does not wait while the stage needs the worker, because no attempt would end the wait.

**Cost.** An honest worker that loses its weights twice in 4 attempts, or three times in 36, is idle for the rest of that time.

**Not changed.** A worker that reconnects without weights gets them at once, as does an honest one that restarts without a cache. The limit on sessions bounds that, and so does the download limiter in a large stage.
A backoff that outlasts the connection would also keep a volunteer that restarts often idle for up to 512 attempts. `reconnects_without_weights` is expected to fail.

**Test.** `repeated_old_weights_error`.
