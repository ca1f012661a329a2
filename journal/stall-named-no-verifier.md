# A stall said "a copy on None"

Reported during the review of release 0.5.0.

**Cause.** The stall for a slow `Prepare` named the stage's backup, and a run with one verifier has none.

**Fix.** Without a backup, it names the owner.

**Test.** `test_slow_storage_on_a_single_verifier_names_that_verifier`.
