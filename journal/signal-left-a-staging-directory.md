# A signal left a staging directory

Found by CI, once, under a load average of 100.

**Symptom.** `backup` exited with 129 after SIGHUP, and its `.partial-` directory remained. So the backup had not finished first.

**Cause.** `tempfile.TemporaryDirectory` creates the directory, and registers its removal afterwards. The handler's `SystemExit` in between leaves it.
The test signals as soon as the directory exists, so it hits that interval if the command is preempted after `mkdir`.
A script that signals `stage_directory` in that way left 13 of 200 directories, and none after the fix (2 busy cores).

**Fix.** `create_temporary_directory` chooses the name first, and calls `mkdir` inside its `try`. Every staging directory beside an output or in a run directory uses it.

**Cost.** None.

**Test.** `signal_during_the_creation` in `tests/test_files.py`. The test that failed is unchanged.
