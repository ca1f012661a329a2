# No attempt waits for a suspect that is absent or downloading (open)

Found by [four simulator seeds](late-evictions-in-the-simulator.md).

**Symptom.** An attacker restarted after a strike, and remained for 26 attempts. It sends nothing while it is absent, and its strikes remain.

**Cause.** Attempts wait for a late retest only if the worker is connected and has weights.

**Failed attempt.** At the retest's deadline, one attempt waited for such a worker too. On real processes, with an absence of 6 s,
the fifth strike came in the 19th attempt in place of the 21st. Each is one run.

An independent model tester found that four honest workers, which each left after one strike, then exhausted the run's budget of waits.
A single forger that delayed its uploads remained for 23, 25 and 49 attempts. That is worse, because this attacker is active, so the wait was reverted.
The same case then took 18 attempts. A separate budget for absent suspects was not tried.

No policy covers a long absence: it looks like an honest worker that left after one fault, so an eviction would break P9, and so would an unlimited wait.

**Tests.** `downloads_the_weights` and `although_it_disconnects` in `tests/testing/test_omitted_retests.py` are expected to fail.
`test_no_attempt_waits_for_a_suspect_that_is_absent_or_downloads` checks that such workers leave the budget unchanged.
