# A replaced leader failed on the strike of an unknown worker

Found by simulator seed 21192 at 046190f. It was not reproduced on real processes.

**Symptom.** A leader that resumed after a pause logged `RecordError: worker 4 is not enrolled` with a traceback. No record was lost.

**Cause.** Its successor had enrolled that worker, and the verifier answered the old leader's pending request with the worker's strike.

**Fix.** A leader skips the strikes of workers that its ledger lacks. The successor records them. This has no cost.

**Test.** `test_replaced_leader_skips_the_strike_of_a_worker_that_its_successor_enrolled`.
