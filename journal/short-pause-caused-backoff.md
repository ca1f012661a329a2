# Two pauses of 1 s cost 256 attempts, whatever the task timeout was

An independent model tester of honest runs found it, with `task_timeout_seconds = 30`.

**Cause.** A small stage reassigns a task after 0.25 s, because that is cheaper than waiting, and every reassignment was a failure.
The setting was only an upper bound.

**Fix.** The reassignment stays as early, but the failure comes only at the timeout, or if the worker disconnects before it answers.
A connection also stays open for at least the timeout.

**Rejected: excusing every pause.** A hostile worker would then cause a reassignment in each attempt. Each worker has a budget instead,
which no peer can use up. It holds `task_timeout_seconds`, and a pause takes twice the time for which the run waited.
The budgets of all workers together refill at 30% of the run's time, so a hostile tenth gains 3%.

**Cost.** With the default timeout, an attacker on a small model can be late about three more times before its first backoff.

**Tests.** `tests/verifier/test_deadlines.py`.

## A pause ended an earlier backoff

A simulator seed showed a worker whose backoff to attempt 41 ended at 17. It was late during that backoff, and the pause then set the shortest one.
A pause is now excused only outside a backoff. The test is `test_pause_does_not_end_the_backoff_of_an_earlier_failure`.
