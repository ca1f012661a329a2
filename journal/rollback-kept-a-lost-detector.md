# A rollback succeeded although no stage could load

Found by an independent model tester of the core.

**Symptom.** After both holders had lost their recent blobs, `rollback` deleted 39 steps, and the run stayed stalled.

**Cause.** A rollback keeps the latest detector state, and checked only the weights.

**Fix.** It checks both, and refuses. Starting with an empty detector was rejected, because that state has the stage's members, and so its quorum.

**Cost.** Such a run needs its latest disks, a backup, or a new run from the retained step.

**Test.** `test_rollback_is_refused_if_the_detector_state_is_lost`.
