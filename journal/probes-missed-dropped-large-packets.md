# A link that dropped only large packets caused no failover

Found by an independent model tester of the ledger's history, with a path MTU of 1,400 and no ICMP errors.

**Symptom.** No step committed, and no stage moved, although a third verifier was healthy.

**Cause and fix.** A probe fitted into a small packet. It now has 10 kB, which costs 20 kB/s on each link. Both ends probe, so the reply stays small.

**Test.** `test_stage_leaves_a_link_that_drops_large_frames`.
