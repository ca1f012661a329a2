# A queued rollback kept the stages on a hung verifier

Found by an independent model tester of the operator's tools.

**Symptom.** A verifier hung while a rollback waited for the open attempts. Its stages moved after 89 s instead of 3 s, and the rollback then
failed with "lacks its intact copies", although a copy was intact.

**Cause.** The [second check of the target](rollback-checked-its-target-too-early.md) ran in the leader's loop, before the placement of stages,
and retried the hung holder 21 times.

**Fix.** If a holder has a fault and its stages can move, the leader cancels the check, moves them, and checks again with the new holders.
The request stays queued. The retries also outlast `cluster.failover_seconds`, and an unreachable holder is reported as such.

**Rejected.** A second check without retries would refuse a rollback for each restart of a verifier.

**Cost.** Each failover restarts the check.

**Test.** `test_stage_leaves_a_verifier_that_hangs_while_a_rollback_is_queued`.
