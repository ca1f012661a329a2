# Commands after a restore applied the wrong settings

Suspected by independent model testers of the tools and of the core, and reproduced on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| `configure --set` before `resume` also applied a discarded learning rate. | The operator's run file still had it. | It starts from the ledger's settings and the pending edits, and lists the rest. Without `--set`, the whole file applies. |
| After an older backup was restored and resumed, a newer one got the older one's settings. | `resume` writes a revision above all others. | It also writes the history, from which the newer backup is absent. |
| A repeated `resume` did not update the run files that an interrupted one had left. | It looked only at the ledger's revision. | It also looks at the file's. |

**Cost.** After the second restore, `status` warns of an ignored run file until `resume`.

**Tests.** `test_configure_before_resume_applies_no_setting_that_a_restore_has_discarded` and `test_restore_of_an_older_backup_leaves_the_settings_of_a_newer_one`.
