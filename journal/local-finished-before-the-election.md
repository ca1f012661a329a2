# `local` stopped a finished run before its election

`test_pending_first_revision_in_a_backup_continues_locally` failed once on loaded cores, with "the data on this machine differs from that of the run".
The first guess was the new record of near-duplicates, which was wrong.

A coordinator answers `GetStatus` before it leads, from its own ledger. If that ledger already had the target's steps, `local` stopped the nodes at once.
The `Epoch` record carries a pending data revision, so the summary then compared the new data with the old revision. On idle cores the election usually wins that race.

`local` now finishes only on a status that a quorum vouches for. A finished run therefore takes one election longer to report, and waits while it cannot elect a leader.
