# An overdue attempt showed as `training`

Several independent model testers saw minutes without a commit, and no stall in `status`. Others were advised to evict workers that were only absent.

**Cause.** A stall needed a rule that knew its cause. A shortage of auditors had one message, whether they had strikes or had left.

**Fix.** An attempt that is overdue by 10 s is a stall, which names the phase and the stages that have not answered. So is an owner
whose ledger lags while no attempt is open. A shortage without suspects advises to restart or add workers, or to lower the quorum.

**Test.** `test_overdue_attempt_is_a_stall_without_a_known_cause` in `tests/verifier/test_worker_sessions.py`.

**Cost.** An attempt that is only slow, by over 10 s, also shows as a stall. How often was not measured.
