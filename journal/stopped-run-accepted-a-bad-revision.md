# `init` accepted a bad data revision of a stopped run

Found by an independent model tester of the operator's tools.

**Symptom.** With all nodes stopped, `init` accepted a higher `data.validation_fraction`. The coordinator exited, and undoing the revision needed running verifiers.

**Cause.** Only the ledger described the run's data. The first fix allowed the undo, but only with a reachable ledger.

**Fix.** `init` stores the bundles' `DataVersion` in `data-version.json`, and checks a revision against it if no ledger answers. A directory of an earlier release uses the previous data files.
Lowering the revision still needs a ledger, because the run may have adopted the higher one.

**Cost.** About 90 kB in the operator's directory. The file has only the last revision, so the coordinator's check remains the complete one.

**Test.** `test_init_checks_a_revision_while_all_nodes_are_stopped`.

**The stored version had only the last revision**, as an independent model tester suspected. It accumulates the earlier ones like the ledger's state (`test_init_checks_all_earlier_revisions_while_all_nodes_are_stopped`).
