# A pinned step from before a rollback lost the record of its data

Found by a model tester on release 0.6.0.

**Symptom.** The same pinned weights had a held-out loss of 6.84, and of 5.20 after a rollback and a revision with a higher `validation_fraction`. A run from `--from-step` inherited the gap,
and an export could get the end token of the wrong revision.

**Cause.** A rollback empties the data periods of the discarded steps. That is right for the run, but the pin kept only the weights and the cursor.

**Fix.** The rollback stores the periods of each pinned step that it discards. `evaluate`, `export` and `init --from-run` read them through `get_data_periods`, and compare today's data with them as a next revision.
Storing the periods in every checkpoint's cursor would have been simpler, but each has up to 12,288 hashes for each revision.

**Cost.** One more copy of the periods in the ledger's state for each such pin. The state is derived, so stored ledgers gain it when they are read.

**Test.** `pinned_step_keeps_the_data` in `tests/data/test_held_out.py`. The tester's script has the same loss before and after.
