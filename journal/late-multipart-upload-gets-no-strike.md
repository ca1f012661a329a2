# A late upload that is empty, or noise in several parts, gets no strike (open)

**Found by** a model tester of [the check of late uploads](late-upload-with-a-true-digest.md), on separate processes. An attacker answered each `Upload` 3 s late, with noise in several parts (3 of 3 runs) or the empty payload (2 of 2). It had no strike after 45 steps. On time, these evict in 1 and 7 attempts. Nothing wrong is committed, but the noise breaks the limit of 20 attempts.

**Cause.** `_examine_late_upload` examines only a reply with the whole payload, or an upload of zeros. Nobody requests the other parts, or looks at an empty reply.

**Not fixed.** A fetch would add a whole upload to the link of each honest late worker, and an attacker could still withhold its last part. A strike for the empty payload is a new way to strike, and there was no time to test it on honest faults before the release. No fix was tried.

**Test.** `test_p4_late_empty_or_multipart_upload_gives_a_strike`, an expected failure. With no delay, both of its cases pass.
