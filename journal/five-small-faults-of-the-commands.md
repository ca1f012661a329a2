# Five small faults of the commands

Model testers found them, and each had a test that was expected to fail.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `init` ended in a traceback for a `model.sequence_length` over 65,536 | The layout's `ValueError` was not converted | Every error of `validate_model` becomes a message | `refused_without_a_traceback` |
| `stagewise.Run` raised `AttributeError` for a `date` or a `Path` | It assumed the other types | Both are accepted | `client_accepts_or_refuses` |
| After a rotation, `status` called a running run `stopped` | A certificate that could not be verified counted as a refused connection | The state is `unknown`, with the cause | `stopped_after_a_rotation` |
| A first start outside `--hours` let the invitation expire | The node was drained before it dialled | A worker without an identity tries to enrol for 5 minutes, and leaves before it loads its stage | `first_start_outside_the_hours` |
| Two workers that started together chose one state directory | The selection released the lock that it had probed | A lock on the base directory lasts from the selection until the identity is locked | `concurrent_rejoins` |

**Cost.** If the run is unreachable, a new worker keeps its computing process for 5 minutes of a pause. Workers without arguments start one after another, each after the previous one's device check.
