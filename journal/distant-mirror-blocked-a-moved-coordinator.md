# A distant mirror blocked the election of a moved coordinator

Found by an independent model tester of client histories under faults.

**Symptom.** One of three healthy verifiers had a round trip of 150 ms. A replaced or moved coordinator was not elected in 125 s, and `status` asked to start that verifier.

**Cause.** A poll of the mirrors ends 100 ms after a quorum has replied, so every round omitted the same mirror. Several checks need more than a quorum.
In virtual time, the same mistake blocked the removal of etcd, and advised a restore although a distant mirror had the records of a worker's receipt.
The fix for [distant holders](distant-holders-blocked-an-election.md) had covered only the probe for blobs.

**Fix.** If a check blocks a round that has a quorum, the next poll waits up to `cluster.failover_seconds` for each further reply. A leader counts a slower mirror as silent too. No check has changed.

**Rejected.** A longer wait after every blocked round would delay each failover with a split vote, if the failed machine has a verifier.

**Cost.** Such an election takes one more round. While a mirror is silent, each of these blocked rounds lasts about `cluster.failover_seconds` longer.

**Tests.** `test_distant_mirror_*` in `tests/storage/test_election_progress.py`.
