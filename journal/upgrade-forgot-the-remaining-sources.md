# An upgraded run forgot its remaining sources

Found by an independent model tester of the upgrade's fixes, on real processes.

**Symptom.** A run of 0.4.0 had a token file, and also a padded archive or a source that was later deleted. Revision 1 replaced all of them.
Revision 2 returned to the token file with a larger `validation_fraction`, and `evaluate` reported trained text as held out.

**Cause.** The replaced data was stored only if it matched the ledger's one hash of all sources.

**Fix.** Otherwise the sources that are still readable are stored, against which revision 1 was already checked.

**Cost.** Text of those files on which the run has not trained counts as trained too.

**Test.** `test_remaining_source_of_a_released_run_is_remembered`.
