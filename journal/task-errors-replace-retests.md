# Task errors replace the retests of admitted work (open)

**Found by** an independent model tester of [the retests](suspension-protected-attackers.md). The attacker passes each shadow share, and fails the admitted task that follows it.
On the harness, it is evicted after 17 attempts in two of four seeds, and remains after 30 in the others. No wrong result is committed.

**Cause.** A task error is a failure, which requires another shadow share. Ten attempts after the strike, the next failure starts the backoff, which lasted over 1,800 attempts in seed 1.

**What failed.** Requiring no shadow share after such a failure evicted this attacker in 12 or 13 attempts in all four seeds, but in none if it failed every admitted task.
It would also give a failing honest device admitted work, whose strikes no shadow share clears, and each of its errors would delay a step.

**Why no policy closes it.** An attacker that fails all admitted tasks after its first strike sends the messages of an honest worker with one transient fault
and then out-of-memory errors. P9 forbids that eviction.

**Test.** `test_p4_worker_that_fails_a_task_after_each_shadow_share_is_evicted` is expected to fail.
