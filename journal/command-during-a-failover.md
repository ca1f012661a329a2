# A command during a failover said that no coordinator leads

**Found by** a model tester. `evict` started just after the leader was paused. It failed after 20 s with "no coordinator leads the run", although the standby had committed 109 steps meanwhile.

**Cause.** A command asks each coordinator once, and reported the standby's first reply 20 s later.

**First attempt.** I asked the standby again for as long as another coordinator was silent. The unit test passed, and the tester's script still failed: a new leader refuses connections from before its term, on purpose.
A new connection would pass that rule, but the earlier leader may already have recorded the change. A second `rollback` would then discard steps that the new leader had committed.

**Fix.** The error says that no leader has confirmed the change, which is true, and still tells the operator to repeat the command. The command still fails in that window.

**Test.** `test_change_during_a_failover_does_not_claim_that_no_coordinator_leads`.
