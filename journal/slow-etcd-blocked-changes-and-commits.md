# With a slow etcd, `configure` and `rollback` never ended, and stopped all commits

Found by an independent model tester of the [fix of the interrupted rollback](interrupted-rollback-applied-later.md), which had introduced it.

**Symptom.** etcd replied after more than half of `cluster.failover_seconds`, and the run still committed. After `configure` or `rollback`,
no step committed until Ctrl-C, while `status` said `training`.

**Cause.** The timeout of an etcd request doubles after a failure and resets after a success, so each request failed once. The leader took each
failure of its probe for a stall, and began again with the check and the probe, without a limit.

**Fix.** The leader waits for the ledger once. After a stall it repeats only the check of the target, and then appends.

**Cost.** If a second stall begins during the repeated check, Ctrl-C no longer withdraws the record. `status` lists it as pending.

**Test.** `test_record_is_appended_although_each_probe_of_a_slow_etcd_reports_a_stall`.
