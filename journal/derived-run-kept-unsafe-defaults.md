# A derived run kept the unsafe defaults of release 0.6.0

**Found by** two model testers, on separate processes.

**Symptom.** `init --from-run` of a deployment of 0.6.0 silently kept `min_workers_per_stage = 1` and `auditor_count = 4`. With 60 invitations, the new run committed steps with two workers a stage.

**Cause.** The command replaced three earlier defaults, and its list lacked these two. It [reverted the start count](deployment-kept-a-local-start-count.md) only for a local run.

**Fix.** Both get the current default, and `init` prints the change with the `--set` that keeps the old value. That includes a next phase, whose inherited members make `"auto"` wait for one worker.

**Cost.** Volunteers of such a run compute about twice as much. A run file does not show whether 1 or 4 was chosen, so an operator who chose it must repeat the choice.

**Tests.** `tests/deployment/test_derived_defaults.py`.
