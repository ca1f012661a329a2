# A copy of an abandoned phase could be started

Found by reading the code.

**Symptom.** `start` accepted a copy of a phase's directory from before `--abandon-phase`. Two phases then have the same workers, and neither has the other's evictions.

**Cause.** The command removes the inheritance only from the directory that it knows.

**Fix.** `start` reads `successor.json` in the ended run's directory, and refuses if that has a higher `replacement_count`.

**Still open.** If that directory is on another machine, has moved, or is not the copy that replaced the phase, `start` has no evidence. It cannot require the ended run's ledger,
because the next phase takes over its addresses by default.

**Tests.** `test_copy_of_an_abandoned_phase_does_not_start`. `test_copy_of_an_abandoned_phase_does_not_start_without_its_predecessor` is expected to fail.
