# Candidates raised their epochs while etcd was over its quota

Found by an independent model tester of the ledger.

**Symptom.** With two coordinators and a real etcd, the promised epoch reached 170 in 30 s. Each promise is a sync on every verifier.

**Cause.** A candidate only read etcd before it requested promises, and a full etcd answers reads.

**Fix.** If the last promise led to no `Epoch`, a candidate first repeats the append of entry 0. That changes nothing, but a full etcd refuses it.
In the same experiment the epoch stayed at 2, and the run continued in epoch 3 once the quota was raised.

**Cost.** One more request to etcd after a failed election.

**Test.** `test_etcd_that_refuses_writes_does_not_raise_the_epoch_repeatedly`.
