# A late `Reduce` ran after its attempt's refusal

**Found by** seed 176 of the simulator, during a measurement of gradient errors.

**How it showed.** A verifier raised `ZeroDivisionError` in `Reduction._request_missing_audits`.

**Cause.** The leader sent `Reduce` to a slow verifier, and the connection was reset. It then sent `FinishAudits` and `Abort` on a new connection.
The verifier handled `Reduce` last, before it had the `Refusal`. `FinishAudits` had cancelled the uploads, so the round ended without an accepted one.
A late phase could also cancel a running `Abort`. No wrong step could commit, because the leader sends no `Prepare` for a refused attempt.

**Fix.** After `FinishAudits` or `Abort`, a stage refuses `Plan`, `Reduce` and `Prepare` for that attempt.

**Cost.** One set lookup for each phase.

**Test.** `tests/simulator/test_late_requests.py`. It was not reproduced with real processes.
