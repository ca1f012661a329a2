# A derived run trained on the data of an earlier revision

Found by a model tester of the operator's tools.

**Symptom.** The first operator replaced the corpus with `data.revision = 1`. `init --from-run` on a second operator's older copy succeeded, and the next phase trained on the replaced corpus.

**Cause.** `[data]` comes from the run file, because the ledger has only its fingerprint. Nothing compared the two.

**Fix.** A run file with a lower revision than the ledger's is refused before the run ends, unless the command sets `data.sources`. No cost.
Comparing fingerprints was rejected: a corpus that was extended in place is a valid input for a new run.

**Test.** `test_derived_run_refuses_the_data_of_an_earlier_revision` in `tests/deployment/test_operator_copies.py`.
