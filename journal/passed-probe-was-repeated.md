# A worker could pass one probe repeatedly

**Found by** the simulator, in seed 21288 of 0.6.0.

**Symptom.** A constant attacker that lagged behind the weights got the same stored probe three times, passed each, and outlasted its probation.

**Cause.** A lagging worker got the newest probe on its weights, whether or not it had answered that one.

**Fix.** A probe records who has passed it. It is still repeated after a wrong answer, so that a slow attacker need not catch up between its strikes.

**Cost.** None. The seed no longer takes that course, so a harness test replaces it.

**Test.** `test_p4_worker_that_lags_behind_the_probes_passes_each_only_once`.
