# An outage hides the next stall (open)

Found by an independent model tester of the core.

**Symptom.** After etcd had paused for 20 s, `status` reported `training` for 43 s of the next outage, at 8 steps in flight. With 30 commits in between, it took 3 s.

**Cause.** `Leader.find_stalls` reports nothing while the oldest attempt is younger than a limit. That limit comes from recent step times, which include the outage.

**Fix.** None was tried. The ledger's stall cause could be read before that limit.

**Test.** `test_ledger_stall_is_reported_after_an_outage` is expected to fail.
