# An interrupted rollback deleted the steps later

Found by an independent model tester of the operator's tools.

**Symptom.** Ctrl-C on a waiting `rollback` printed "Aborted!". When the open step ended, all steps were deleted.

**Cause.** The leader queues the record until no attempt is open, and kept it after the connection had closed. `configure` uses the same queue.

**Fix.** The leader drops a queued record whose connection has closed. That also covers a command that is killed, which a message
of withdrawal would not. The interrupt can still cross the append, so the command says that, and names `status`.

**Cost.** A command that loses its connection while it waits must be repeated.

**Test.** `tests/coordinator/test_deferred_records.py`.
