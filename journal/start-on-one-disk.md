# `start` was confirmed by one disk

Found by independent model testers of the ledger and of operations.

`start` consumed its marker once one coordinator had stored `Genesis`. If that disk was lost before the verifiers ran,
`status` asked for `start`, and `start` asked for a backup that could not exist.

`start` waits up to 30 s for the first epoch. Without one it leaves the marker as pending, so it can be repeated, and the
first command that reaches a leader removes the marker. Failing instead was rejected, because nodes may start in any order.

Cost: `start` takes up to 30 s longer. Test: `test_start_can_be_repeated_until_the_verifiers_have_the_ledger`.
