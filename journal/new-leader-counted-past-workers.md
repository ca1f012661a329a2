# A new leader moved live workers to balance departed ones

Found by a model tester on release 0.6.0.

**Symptom.** After a restart of the coordinator, two stages of 10 live workers became 7 and 13, and 30 s later 10 and 10 again. Each move costs a download of a stage.

**Cause.** A new census counts every enrolled worker until its first timeout, so that a stage whose workers are reconnecting is not refilled. The planner took those counts for capacity.

**Fix.** No worker moves for capacity while the census counts one that it has never seen. Moves for a stall are not delayed. The cost is that a real shortage waits up to `scheduling.rebalance_seconds` after an election.

**Test.** `left_before_its_term` in `tests/coordinator/test_rebalancing.py`.
