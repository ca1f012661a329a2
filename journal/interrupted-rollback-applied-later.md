# An interrupted `rollback` was reported as withdrawn, and deleted the steps later

Found by an independent model tester of the operator's history, with a paused run whose etcd was down, or whose bare majority had restarted.

**Symptom.** After Ctrl-C, the command said "The change is withdrawn", and `status` showed a paused run without a fault. When the ledger
recovered, 18 of 23 steps were deleted. `configure` had the same path.

**Cause.** The leader tested for a withdrawal, and then appended the record although the ledger could not confirm it. An appended record cannot be
withdrawn. `status` showed no unconfirmed record, and no stall of the ledger in a paused or finished run.

**Fix.**
- The request stays in the queue while the ledger has a stall. The leader first reads from etcd, since an idle one does not notice its loss.
  After a stall, it checks the target again.
- A ledger can still fail after that test, so `status` lists each queued or unconfirmed change as pending: from a leader, from a coordinator that
  cannot lead, and from the stored ledgers. `rollback` and `configure` print the same lines, and a paused or finished run warns of the ledger's stall.
- No command says "withdrawn". A record may be only on an unreachable node, so the message says which answer of `status` is conclusive.

**Rejected.** A refusal during the stall would fail a command that can wait. A no-op record as the probe would change the stored format.

**Cost.** One read from etcd for each `rollback` and `configure`, and the new field `pending_changes` in the status.

**Tests.** `tests/deployment/test_pending_changes.py`, and `test_record_is_checked_again_after_a_stall_of_the_ledger`.
