# The default schedule and masks ignored the run that they were for

Found by a model tester who followed the manual of release 0.6.0 as a new user.

**Symptom.** A run of 10 steps never left its warm-up of 20, and one of 300 never decayed. A run of conversations let each reply attend to other conversations. All exited with 0.

**Cause.** `decay_steps = 1000`, `warmup_steps = 20` and `mask_documents = false` were constants, and a warning or a sentence had to correct them.

| Option | Result |
|---|---|
| Compute numbers when the run is created | The generated run file then has them as explicit values. The guide's next step, an edit of `step_count` or `sources` in that file, brings the bug back. And `local --steps 10`, continued with `--steps 1000`, would train at 2% of the rate. |
| Let `decay_steps` follow while it equals `step_count` | It overrides a number that the operator chose, and changes stored runs with both at 1,000. |
| **The value `"auto"`, resolved where it is used** | Chosen. Only `load_config` gives it to a new run. `RunConfig` keeps the constants, so every stored run, and the simulator's workload, is unchanged. |

The ledger records whether the data was masked, because `evaluate --data` must follow the run's sources and not those of the corpus.

**Cost.** With `"auto"`, a larger `step_count` raises the rate of a run that has begun to decay. `configure` prints that change. A next phase inherits the earlier run's numbers, unless they are the old defaults.
The tests' clusters set 20 and 1,000, so their workload is the same as before.

**Tests.** `fits_its_step_count` and `keeps_its_schedule` in `tests/training/test_schedule.py`, and `exactly_if_a_source_has_conversations` in `tests/data/test_chat.py`. `tests/deployment/test_chat_run.py` no longer sets the mask.
