# Three gaps around the last stage's early backward passes

**Found by** a model tester, by reading. Tests of the verifier's classes reproduce them. None was shown on separate processes.

| Symptom | Cause | Fix |
|---|---|---|
| A late input gradient was not audited if the peer's loss had not arrived | The audit copied the reviews of that loss | It starts without them |
| An honest worker got a failure if a later one of a batch's early passes was superseded | `pop_superseded` looked at the first work item | It looks at all |
| An early `Backward` left after its `Forward` was withdrawn, and failed on the worker | Each needed its own approval of a move, and the second could lack memory | It moves with its `Forward`, and reserves no memory again |

**Cost.** One more audit of one microbatch for some late replies.

**Tests.** The last three in `tests/verifier/test_early_backward.py`.
