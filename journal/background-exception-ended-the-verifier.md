# An exception in a background task ended the verifier

An independent model tester found it by reading the code of shadow shares. The node's periodic tasks had the same fault, for example after a failed allocation.

**Cause.** These tasks share task groups with the stage and the node, and a group cancels all its tasks when one fails.

**Fix.** An exception ends one shadow share, and a periodic task restarts after 5 s. Both report it to the event loop's exception
handler, which logs it in production and fails a simulation.

**Tests.** The two `test_exception_in_...` of `tests/verifier/test_worker_sessions.py`.
