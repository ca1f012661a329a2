# An exception in a background task ended the verifier

An independent model tester found it by reading the code of shadow shares. The node's periodic tasks had the same fault, for example after a failed allocation.

**Cause.** These tasks share task groups with the stage and the node, and a group cancels all its tasks when one fails.

**Fix.** An exception ends one shadow share, and a periodic task restarts after 5 s. Both report it to the event loop's exception
handler, which logs it in production and fails a simulation.

**Tests.** The two `test_exception_in_...` of `tests/verifier/test_worker_sessions.py`.

## The link prober and the coordinator

An injected `MemoryError` in the prober, or in any task of a leader, still ended the node. The prober now restarts too.
A leader's tasks share their state, so an exception ends the term, and the node is a candidate again after twice `failover_seconds`.
Restarting only the task was rejected: a leader whose health monitor keeps failing would block a healthy standby.

**Test.** `test_exception_in_a_periodic_task_does_not_end_its_node`.

## Cost

A periodic task pauses for 5 s after an exception, and a leader's exception causes an election. It was not measured.
