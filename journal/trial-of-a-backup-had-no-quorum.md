# The trial of a deployment's backup had no quorum

Suspected by an independent model tester of the tools, and reproduced on real processes.

**Symptom.** `local` on a restored backup stalled with "2 of 6 members are live".

**Cause.** It lowered the quorum only for workers of its own earlier launches.

**Fix.** The backup's volunteers count too.

**Cost.** As in any shrunken local run, the operator trusts the local workers.

**Test.** `test_trial_of_a_deployments_backup_needs_only_its_local_workers`.
