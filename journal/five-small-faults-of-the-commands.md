# Five small faults of the commands

Model testers found them, and each had a test that was expected to fail.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `init` ended in a traceback for a `model.sequence_length` over 65,536 | The layout's `ValueError` was not converted | Every error of `validate_model` becomes a message | `refused_without_a_traceback` |
| `stagewise.Run` raised `AttributeError` for a `date` or a `Path` | It assumed the other types | Both are accepted | `client_accepts_or_refuses` |
| After a rotation, `status` called a running run `stopped` | A certificate that could not be verified counted as a refused connection | The state is `unknown`, with the cause | `stopped_after_a_rotation` |
| A first start outside `--hours` let the invitation expire | The node was drained before it dialled | [Undone](paused-newcomers-raised-the-quorum.md), and replaced by a [reservation](invitation-expired-outside-the-hours.md) | `first_start_outside_the_hours` |
| Two workers that started together chose one state directory | The selection released the lock that it had probed | A lock on the base directory lasts from the selection until the identity is locked | `concurrent_rejoins` |

**Cost.** Workers without arguments start one after another, each after the previous one's device check.

**A fault of the last fix.** A model tester gave one worker the base directory as `--state-dir`. A second `stagewise worker` then hung without output, because the selection's lock was the same file as that worker's identity lock.
It is now `selection.lock` (`worker_in_the_base_directory`).
