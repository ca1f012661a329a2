# A download waited for a silent verifier although another had the blob

Found by a simulator test, after a change of the detector shifted its timing.

**Symptom.** A failover took 24 s, and wrote a needless snapshot.

**Cause.** A download asked each verifier once. When only the cut-off one was left, later requests for the same blob joined that wait.

**Fix.** While a first request is unanswered, the others are asked again every `cluster.failover_seconds`.

**Cost.** Those requests.

**Test.** `test_download_that_waits_for_a_silent_verifier_finds_a_new_copy`.
