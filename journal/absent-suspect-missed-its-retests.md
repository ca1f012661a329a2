# No attempt waited for a suspect that was absent or downloading (partly open)

Found by [four simulator seeds](late-evictions-in-the-simulator.md).

**Symptom.** An attacker restarted after a strike, and remained for 26 attempts.

**Cause.** Attempts waited for a late retest only if the worker was connected and had weights.

**Fix.** At the retest's deadline, the next attempt now waits for such a worker too. On real processes, with an absence of 6 s,
the fifth strike came in the 19th attempt. Before, it came in the 21st. Each is one run.

There is only one wait. Otherwise each honest worker that exits after a device fault, or downloads a large stage, would use up the run's whole budget.

**Cost.** Such an honest worker pauses the run once, for four usual attempts plus `task_timeout_seconds`. That is a quarter of the budget, which refills at 2% of the time.

**Open.** A longer absence still postpones the eviction. The worker sends nothing in that time, and its strikes remain. No policy can do better:
it looks like an honest worker that left after one fault, so an eviction would break P9, and so would an unlimited wait.

**Tests.** `downloads_the_weights` and `although_it_disconnects` in `tests/testing/test_omitted_retests.py`, whose case `absence_outlasts_the_wait` is expected to fail.
`test_one_attempt_waits_for_a_suspect_that_is_absent_or_downloads` checks the limit.
