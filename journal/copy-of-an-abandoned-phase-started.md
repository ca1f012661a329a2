# A copy of an abandoned phase could be started

Found by reading the code.

**Symptom.** `start` accepted a copy of a phase's directory from before `--abandon-phase`. Two phases then have the same workers, and neither has the other's evictions.

**Cause.** The command removes the inheritance only from the directory that it knows.

**Fix.** `start` reads `successor.json` in the ended run's directory, and refuses if that has a higher `replacement_count`.

That first accepted a missing directory as proof of no replacement. `start` now refuses if the directory is not at its path, as `restore` does for unreadable evidence.

**Cost.** A phase whose predecessor's directory has moved needs a link at the old path, or `start --allow-outdated`.

**Still open.** If a second operator abandons the phase from their own copy of the ended run's directory, the first operator's directories are the same, bit for bit, as without that command.
Only the ended run's ledger has the replacement. `start` cannot require it, because the next phase takes over its addresses by default, so its nodes have stopped.

**Tests.** `test_copy_of_an_abandoned_phase_does_not_start`, also `without_its_predecessor`. `another_operator_has_abandoned` is expected to fail.
