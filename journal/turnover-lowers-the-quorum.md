# After turnover, fewer than a third of the members were a quorum

**Found by** two model testers, on real processes.

**Symptom.** Four of five honest members left, and two colluders joined. Forgeries entered 85 to 110 steps, and honest workers were struck and evicted.
In a stage of two whose member was replaced, one false review and a neighbour's huge gradient evicted the honest worker.

**Cause.** The quorum followed the highest attendance, which a replacement does not raise. The rule for a stage of two read the same count.

**Fix.** `select_quorum` also counts the members themselves, up to 32. [one-honest-voter](one-honest-voter.md) has the options and the cost.

**Tests.** `test_colluders_that_replace_members_commit_no_forgery_and_strike_nobody`, `test_turnover_raises_the_quorum_up_to_11`, and the property tests.

**Open cost:** seed 0 of the simulator's `turnover` scenario, which 0.6.0 passed, now stalls with 4 of 12 members live and a quorum of 5 (`turnover_of_a_small_stage`).
The departed members still count, because the verifier cannot tell them from honest workers that colluders have outwaited.
