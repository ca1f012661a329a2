# A late upload that contradicted its digest got no strike

**Found by** a model tester of [the rule on changed results](result-changed-after-its-test.md), which caused it. An attacker sent zeros or noise 3 s late, with the true digest. It had no strike after 60 steps, in 3 of 3 runs. Nothing of it was committed.

**Cause.** Such bytes no longer evict at once, and the ordinary strike was only in `UploadTransfer`, which a late reply never reaches.

**Fix.** A late reply with the whole payload is compared with its digest. That strike is not in `_examine_upload`, because other callers pass payloads with parts from auditors, which would let an auditor frame the claimant.

**Result.** The tester's script evicts the attacker after 10 attempts, against 4 before that rule. The cost is one hash of each late upload.

**Test.** `test_p4_late_upload_that_contradicts_its_digest_gives_one_strike`.

The same tester found that the [stricter history checker](gross-strike-needed-no-wrong-digest.md) let a later forged upload excuse an earlier strike. It now compares the events' order, and `test_strike_for_a_gross_upload_needs_a_wrong_digest` has that case.
