# SIGTERM left staging directories

An untried lead of release 0.6.0, which a model tester reproduced.

**Symptom.** A terminated `backup` or `export` left `.partial-*` or `.staging-*`, which no later command deleted.

**Cause.** Python's default action for SIGTERM runs no `finally` block.

**Fix.** Commands that write temporary files turn SIGTERM and SIGHUP into `SystemExit`, with the status 128 plus the signal's number. SIGKILL still leaves the directory.

**Test.** `test_terminated_command_deletes_its_staging_directory` in `tests/deployment/test_backup_sources.py`.
