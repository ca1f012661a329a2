# After a rotation, the run stalled until someone ran `status`

Found by a model tester of the ledger, on real processes.

## How it showed

All nodes had the new keys, and all workers were connected, but nothing committed in 100 s. The coordinator waited for the receipts of four workers, "(0 have)".

## Cause

A rotation restarts every node, so the election [needs receipts](restarts-need-outside-evidence.md). It also replaces the receipt key, so the verifiers ignored all of them.
The tests and the simulator hid that, because both asked for the status, which presents the operator's receipt.

## Fix

A receipt has two uses. One that the ledger lacks stops the run, and for that it must be authentic. One that the ledger includes vouches for the disks, and for that the tag adds nothing:
a hostile worker can as well present an old, authentic one. So a verifier of a later generation counts an enrolled worker's receipt without its tag, if its own log includes the position. Otherwise it ignores it, as before.
Workers that have seen later records therefore still do not vouch for old disks.

Keeping the previous keys in the credentials was rejected. It needs a new file format, and a thief has those keys, so they could not be allowed to stop the run either.

Steps now commit 1 s after the last restart, in one run of the tester's script.

## Tests

`test_rotation_excludes_all_old_keys_and_enrolled_workers_continue` waits for a step without the operator's directory. The simulator's `rotation` scenario has lost its exception.
`test_unverified_receipt_counts_only_if_the_log_has_its_position` has the forged and the later receipts.
