# A waiver covered the later steps in flight

**Found by** a model tester, from reading the code.

**Symptom.** In the harness, with four steps in flight, a paused run got a [waiver](baseline-waiver.md) for step 5. After `resume`, the attempts of steps 5 to 8 had no violations of the baseline rule.
A diverged run was not affected, because it opens one attempt at a time until a step commits.

**Cause.** Each attempt that opened before the commit read the waiver.

**Fix.** Only an attempt that is planned for the ledger's next step reads it. An attempt can commit as an earlier step than planned, but never as a later one.

**Cost.** None measured. In four harness runs with an outdated baseline and four steps in flight, two of them paused first, the 8 steps after the waiver took 8 attempts.
No command withdraws a waiver. It ends with the next commit, rollback or restore.

**Test.** `test_waiver_covers_no_later_step_in_flight`.
