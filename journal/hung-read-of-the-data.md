# A hung read of the training data caused no failover

Suspected by an independent model tester of the ledger's history, and reproduced in the simulator.

**Cause.** Only the ledger's disk had a timeout, so the leader kept its role.

**Fix.** If there is a standby, the term ends after the timeout of a hung ledger disk. A sole coordinator keeps waiting.

**Test.** `test_leader_whose_data_reads_hang_is_named_and_replaced`.

**Cost.** A read that is only that slow causes a needless failover.
