# One device fault of five steps cost up to 518 attempts

**Found by** following a lead, which predicted 1,536. On the harness, ten such faults gave 53 to 518 attempts without admitted work.

**Cause.** The fault continued into the worker's shadow shares, and each strike counted as another failure.

**Fix.** A consecutive strike outside admitted work is no further failure. The same faults give 53 to 57 attempts.
An attacker gains nothing, because it could have passed those shadow shares.

**Not changed.** Three strikes for admitted shares still give 1,536 attempts, apart from the [periodic selection](slow-workers-got-no-work.md).
Each delays a step, and an attacker can imitate the fault. P9 allows about one such delay in 500 attempts.

**Test.** `test_lasting_fault_lengthens_the_backoff_only_by_its_admitted_shares`.

**Cost.** A worker with a lasting fault gets admitted work sooner. The effect on goodput was not measured.
