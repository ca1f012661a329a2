# A trial's backup lowered the deployment's quorum

Suspected by a model tester from reading the code, and reproduced on separate processes.

**Symptom.** A backup was tried with one local worker, and the trial's backup was restored into a bundle. The deployment then had `min_live_workers = 1`, and the trial's `min_workers_per_stage`.

**Cause.** `local` [derives both](local-lowers-the-quorum.md), and records them in the ledger with a higher revision than the deployment's run files have.

**Fix.** A restore of a local run's backup into a bundle appends settings with the requested quorum, and the bundle's `min_workers_per_stage`. No cost.

**Test.** `without_derived_settings` in `tests/deployment/test_backup_sources.py`.
