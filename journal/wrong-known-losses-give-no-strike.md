# Wrong known losses give no strike (open)

Found by an independent model tester of the verification, on real processes.

**Symptom.** A worker of the last stage sent zeros for the test input only, 30 times in 56 attempts, and got no strike. Nothing wrong was committed, but each such reply adds a round trip to its step.

**Cause.** `find_wrong_workers` discards the wrong answers once another worker is right.

**Fix.** None was built. A failure evicts nobody, and would keep an honest device in backoff if it differs only on this extreme input.
A strike after a dispute would not evict in time either, because its retests contain no such input, and pass.

**Test.** `test_p4_worker_that_alters_only_the_known_losses_is_evicted` is expected to fail.
