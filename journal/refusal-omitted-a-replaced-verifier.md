# A refusal omitted that a verifier may have been replaced

Found by a run of the whole test suite on a loaded machine.

**Symptom.** A command on an archived directory reached only a replaced verifier. It rightly refused, but said only that the copies were too few, which does not point to the outdated run file.

**Cause.** The possible replacement was named only if nothing else was uncertain. By the code, an undecided last entry hides it, as when the leader is killed during an append. That state was not confirmed in the failed run.

**Fix.** The refusal names both causes.

**Cost.** None. The same commands are refused.

**Test.** `test_coordinator_shows_that_the_running_verifiers_are_outdated`, which shows it only with that timing.
