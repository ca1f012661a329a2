# `resume` recorded a verifier's eviction as the operator's

**Found by** a model tester, on separate processes.

**Symptom.** Only the operator's directory had an eviction after the backup. After `restore` and `resume`, the worker stayed evicted, but its evidence named the operator and the backup's step instead of the failed check.

**Cause.** `repeat_exclusions` sent only the evidence's text.

**Fix.** `RepeatEviction` has the whole evidence. Its time is still that of the new record. A further field of `EvictWorker` would have changed the message sizes of seeded runs.

**Cost.** One message type.

**Test.** `test_eviction_that_only_status_has_seen_outlives_the_loss_of_all_nodes`.
