# Upgrades and restores changed or ignored settings

Independent model testers of the tools and of earlier fixes showed the first six on real processes. They had suspected the others, which unit tests confirmed.

| Symptom | Cause | Fix |
|---|---|---|
| Repeating the first `init` after an upgrade undid a `configure`. | Release 0.4.0 did not store the arguments. | The ledger's first settings stand for them. If no verifier answers, arguments that change a setting are refused. |
| After a restore and a `configure`, a standby exited. | The revision was one of the lost history, which its run file had with other values. | `configure` skips a revision of the run file that the ledger lacks. |
| `init` accepted and ignored another checkpoint after a slow `start`. | A pending start counted as none. | It counts as a start. |
| Long after a restore, a new copy of a coordinator's bundle applied a discarded `configure`. | Its revision was higher than the backup's. | `resume` records the settings in force again, rewrites the bundles, and lists the differences. It and `configure` raise the revision to the Unix time of the restore. One above `my-run`'s was too low for a standby with a later file. |
| An edit of `model.checkpoint` in a local run's file was accepted and ignored. | The file was compared with itself. | It is compared with the last launch. |
| The repair of a standby that a restore had missed left the lost history in its event log. | The advice omitted `logs/`. | It names that directory. |
| A restored coordinator ignored its run file's later settings. | The file's history began after the backup's revision. | Such a file descends from the backup. |
| `init --set` on a backup's files changed settings without a new revision. | It compared only with a bundle. | It compares with the directory's file. |
| An upgraded local run kept `min_live_workers = 1` with four workers. | Only the last launch's worker count was examined. | A value that changed together with a fall of that count is taken as derived. |
| `local` discarded the edits of an outdated run file. | It assumed that `configure` had lost its reply. | It assumes that only if the file equals a recorded revision, and refuses otherwise. |
| A source that was added at the first start of 0.5.0 made the others repeat samples. | The ledger has no earlier sources, so the new mixture was dated back to sample 0. | Each source starts after as many samples as the run has used. That skips some in its first pass. Refusing was rejected, because the old data may be gone. |
| Any score of a 0.3.0 detector gave an extra auditor for good. | The migration stored evidence for it. | Only a score of a whole strike has evidence. |
| `failover_seconds = 0.15` failed healthy verifiers. | They are polled every 0.2 s. | Values below 0.4 are refused. |

**Tests.** `tests/deployment/test_outdated_settings.py`, and the last tests of `test_initial_state.py`, `test_run_file.py`, `test_settings_and_checkpoints.py`
and `test_periods.py`; `test_migration_makes_no_strike_of_a_small_score`.

**Cost.** The refusals and the skipped samples in the table, and revisions as large as a Unix time after a restore. No time was measured.
