# One eviction before the first step disabled `min_workers_per_stage`

An independent model tester of the run's history found it. The run started with two workers a stage, and two colluders committed over 20 forged steps.

**Cause.** So that a stage could not wait for good after an eviction, any eviction ended the wait of every stage.

**Fix.** An evicted worker counts as one joined worker of its own stage.

**Test.** `test_eviction_before_the_first_step_counts_as_one_worker_of_its_own_stage` in `tests/verifier/test_worker_sessions.py`.

**Cost.** After an early eviction, the first step still waits for the other workers. It was not measured.
