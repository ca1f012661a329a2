# A stage with a sole contributor misreported divergences

Found by an independent model tester of [an earlier fix](sole-contributor-stalled-the-run.md), which caused the first bug. Both runs had `scheduling.participation = 0.1`.

| Symptom | Cause | Fix |
|---|---|---|
| After a verifier's restart, a diverged run blamed one worker in all 30 refusals | `declining_ids` is only in memory, but failures are stored. No worker was reliable, so the fallback always selected the fastest | Until a quorum has declined, the fallback prefers workers outside `declining_ids`. Declined shadow shares count too |
| One worker's `non_finite` reply to an upload refused up to 4 attempts as `diverged` | `Shares.draw_link` requires no quorum | Open |

The preference alone passed on real processes, but not in the harness: consecutive shadow shares kept all peers busy, so none was selected.

**Cost.** After a restart, the first refusals can still name single workers: 3 on real processes.

**Failed attempt.** Declined uploads needed a quorum too. Another model tester then let all nine workers decline: the first 21 and 22 refusals said `no verified live worker` instead of `diverged`.
That wrong cause lasted longer than the one that it removed, so the condition was reverted.

**Tests.** `reported_again_after_a_restart` in `tests/testing/test_sole_contributor.py`. `declines_its_upload` is expected to fail.
