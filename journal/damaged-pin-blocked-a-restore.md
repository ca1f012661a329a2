# A damaged pinned step blocked a restore

**Found by** a model tester, by reading the code. The test reproduces it with a backup of a real run.

**Symptom.** `restore` refused a backup with one damaged blob of a pinned step, although its last step was intact. `--allow-outdated` did not help.

**Cause.** It copied all blobs as one list, and any failure ended it.

**Fix.** It copies the last step, and then each pinned one. A damaged pin stops it with an error that names the step, because another copy of the backup may be intact.
With `--allow-outdated` it warns and unpins the step, with the record that it already wrote for a pin that `backup` had omitted. A damaged last step remains an error.

**Cost.** A blob that two pinned steps share, and the last step does not, is copied twice.

**Test.** The end of `test_stopped_local_run_is_pinned_and_a_lost_pin_blocks_no_backup`.
