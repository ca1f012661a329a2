# A strike just before a move stayed with the old stage

Found by reading, when [rebalancing](rebalancing.md) was designed.

**Cause.** A move carries the record of the last health report. The old stage discarded a later strike, the leader
accepted strikes only from the worker's current stage, and the move overwrote a strike that was already in the ledger.

**Fix.** A stage keeps reporting the strikes of workers that have left it. The leader accepts any record with a later
strike than the ledger's, and a move carries the later of the two records. If both stages strike the worker before either
has seen the other's record, the two count as one.

**Test.** `test_strike_of_a_worker_that_has_just_moved_reaches_its_new_stage` in `tests/testing/test_eviction_records.py`.

**Cost.** A stage's reports also have the strikes of workers that have left it. It was not measured.
