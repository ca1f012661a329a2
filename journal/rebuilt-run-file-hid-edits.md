# `init` missed the edits of a backup's run file, and kept another run's history

Found by independent model testers of the tools.

| Symptom | Cause | Fix |
|---|---|---|
| `init` on a backup's files accepted a hand edit without a new revision, and the coordinator exited. | Without bundles, it compared the file with itself. | It compares the settings and the data with the verifiers' ledger. |
| A run that was created from another run's file took no change of settings. | It kept that run's `training.settings_history`. | A new run has none. |

If no ledger answers, a file that contradicts its own history is refused. A file without a history gets one, so that a coordinator reports
and ignores its edits instead of exiting. Writing a history into every backup was tried and removed, because a backup's settings must equal the operator's.

**Cost.** Such an `init` waits up to 5 s for silent verifiers.

**Tests.** `tests/deployment/test_rebuilt_directory.py` and `test_new_run_from_another_runs_file_is_based_on_its_own_settings`.
