# An ended run and an outdated copy issued invitations

Found by a model tester of the operator's tools, on real processes.

## How it showed

- `invite` on a run that had ended succeeded. The next phase, which keeps the ticket key, admitted the volunteer, but did not list the invitation, so `revoke --label` missed it.
- On a copy from before a rotation, `invite` quoted "has newer credentials", and then called its invitations valid. They were not.

## Cause

`invite` must work without a leader, so it turned every failure into a warning. The ledger also accepted a batch after the run's end.

## Fix

After any failure, `invite` now checks whether the run has ended or any node has newer credentials, and then fails without printing an invitation. `rotate-credentials` makes the
same check, because a rotation of an ended run would leave the stolen ticket key valid in the next phase.

The leader checks for the end after it has appended a batch, since the end may be ahead of it in the queue. A record rule would have made ledgers of release 0.6.0 unreadable.
The old nodes are usually stopped soon after the end, so `successor.json` marks the directory too. It is written before the batches are copied, and `invite` reads it after it has written its batch, so one of the two sees the other.

Another copy of the directory cannot know of the end while no node of either phase answers at its addresses. There, `invite` still only warns.

## Cost

Without a leader, `invite` dials every trusted node once, which takes up to 5 s more if one drops packets.

## Tests

`test_ended_run_has_one_successor_and_issues_nothing` and `test_rotation_excludes_all_old_keys_and_enrolled_workers_continue`.
