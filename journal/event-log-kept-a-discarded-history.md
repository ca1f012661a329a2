# A standby's event log kept a discarded history, and never ended a stall

Found by independent model testers of the tools and of the core.

**Symptom.** After the repair of a ledger conflict, a standby's log had eight revocations of the discarded history, and lacked the restore.

**Cause.** An output skips each record whose index it has written.

**Fix.** If a coordinator starts with a ledger that is shorter than its event log, it moves its outputs to `before-refill-TIME/`, and writes them again.
Comparing the events was rejected, because their fields differ between releases.

**Cost.** The same happens if only `nodes/` is lost. A program that follows the log then sees the events again, and earlier stalls are only in the moved file.

A standby also logged `stall` without `stall_end`, because it has no status once another coordinator leads. The next record now ends its stall. The absence of a status alone was too early: a new tester saw it in a leader that had just stepped down.

**Tests.** `test_outputs_keep_no_event_of_a_discarded_ledger` and `test_stall_of_a_standby_ends_when_another_coordinator_leads`.
