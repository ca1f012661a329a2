# `evaluate` reported a loss on training data as held-out

Found by independent model testers of the connectors and of the operator's tools.

**Symptom.** After the corpus was prepared again in another order, the validation loss was 0.60 in place of 5.10.

**Cause.** Only coordinators compared their data with the ledger's fingerprint.

**Fix.** `evaluate` requires the ledger's data exactly. The coordinator's check would not do, because it accepts any higher revision, also one
that the run has never used.

**Cost.** The operator needs the run's current data.

**Test.** `test_evaluate_refuses_other_data` in `tests/deployment/test_trained_data.py`.
