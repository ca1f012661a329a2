# A restore preferred an abandoned phase to the real successor

Found by a model tester, on real processes.

**Symptom.** After the restore of a backup from between a hand-over and `--abandon-phase`, `init --keep-workers` advised abandoning the same phase again.
That succeeded, and readmitted a worker that the real successor had evicted.

**Cause.** The ledger always outranked `successor.json`. The opposite order is wrong too, for an outdated copy of the operator's directory.

**Fix.** The record and the file have a `replacement_count`, and the higher one applies. The ledger's position cannot order them, because a restored ledger has the highest epoch with the oldest facts.
A phase that is seen to have started outranks both.

**Cost.** One optional field in `Succession`, `successor.json` and `predecessor.json`.

**Test.** `test_restored_ledger_does_not_revive_an_abandoned_phase`.
