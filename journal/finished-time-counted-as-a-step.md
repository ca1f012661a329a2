# The time after a run's last step counted as a step time

Found by a model that read the code of the status.

**Symptom.** After a higher `training.step_count` had continued a finished run, the goodput and the dashboard's step times included the idle time.

**Cause.** Only `resume`, a rollback and a restore set `resumed_step`. A finished run is not paused, so it continues without any of them.

**Fix.** A `Settings` record sets it too if the earlier settings had no step left.

**Cost.** None.

**Test.** `test_first_step_after_a_finished_run_is_extended_has_no_step_time`.
