# A deployment kept the start count of a local run

**Found by** a model tester, on separate processes.

**Symptom.** After `local --workers-per-stage 2`, `init --from-run` and `init --run-file` wrote `min_workers_per_stage = 2`. With 60 invitations, the deployment trained with its first two workers a stage.

**Cause.** `local` derives that setting and `min_live_workers`. `init` reverted only the second.

**Fix.** `init` sets it to `"auto"` if it comes from a local run. `--set` still outranks that.

**Cost.** None.

**Test.** `test_derived_run_has_the_requested_quorum_after_launches_that_recorded_nothing` has both options.
