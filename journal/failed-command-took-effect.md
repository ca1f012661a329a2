# `evict` and `resume` reported a failure, and took effect later

Found by an independent model tester of the ledger.

A command that reached the leader just after it had lost its quorum exited with "no coordinator leads the run". Its record was
in the log, and the next epoch confirmed it. Only `configure` and `rollback` said that this can happen.

The record cannot be withdrawn, because a quorum may have stored it. So `call_leader` says for every change that its outcome is
unknown, also after Ctrl-C.

Test: `test_record_that_waits_for_etcd_is_not_read_as_confirmed`.

**Cost.** The operator must check with `status` whether the change applied. Only the message changed, and nothing was measured.
