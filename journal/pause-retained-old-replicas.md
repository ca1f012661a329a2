# A pause made a large verifier retain old replicas

**Found by** a model tester, on separate processes, with one stage of 310 MB.

**Symptom.** `pause`, `configure` or `rollback` raised the verifier's peak by three copies of the weights, beyond `init`'s estimate and `--memory-gb`.

**Cause.** Each commit added a replica, and only a later `Plan` released the older ones.

**Fix.** A large stage keeps the previous replica only until its next optimizer step, which reuses the memory. So it has two replicas, as the estimate assumes.
A model reviewer also found that the thread of a cancelled `Prepare` could run beside the next one. A lock now prevents that, though not across a reload of the stage.

| Option | Result |
|---|---|
| Keep only the newest replica | A `Plan` that arrives just after a commit would be refused. Not built. |
| Keep the previous one until the next `Plan` | One tensor more in a pause, about 2 GB at 7B. Not built. |
| **Release it before the optimizer** | Chosen. The pause added 0.01 GB to a peak of 3.52 GB. Before, it added 0.87 to 3.66. The estimate is 4.0. One run each. |

**Cost.** An attempt is refused if its `Plan` arrives after both a commit and the start of the next optimizer step.

**Tests.** `commits_during_a_pause` and `beside_one_replica` in `tests/verifier/test_memory_bounds.py`.

**`rollback` had another cause,** which a second model tester found: its peak rose from 3.5 to 4.45 GB, against an estimate of 4.0, because the old stage outlived the next load.
My first guess, a collection of cycles before the load, changed nothing. A weak reference then showed that the cancelled serving task kept the stage, through the traceback of its cancellation.
With both changes, the tester's script gives 3.48 GB. `test_rollback_frees_a_large_stage_before_its_next_load` shows it.
