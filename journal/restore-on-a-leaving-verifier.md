# A restore on the verifier of a pending removal had no leader

Found by seed 4 of the [random sequences](command-sequences.md).

## How it showed

`init --remove-verifier verifier-0` had run, and `configure` had not. After the loss of all disks, the backup was restored on verifier-0, which is still a member.
`restore` succeeded, all nodes ran, and the coordinator reported "no reachable node has a ledger" without end.

## Cause

The coordinator's run file already had `"removed"` in place of that address. A coordinator learns the members from the ledger, and the only ledger was on the verifier that it could not dial.

## Fix

A coordinator takes the addresses of pending removals from its bundle's `members.json`. An outdated copy of that file equals a run file from before the removal, which every node already tolerates.

## Test

`test_coordinator_finds_a_restore_on_the_verifier_of_a_pending_removal`.
