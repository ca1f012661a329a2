# An auditor discarded an upload in transit, and got a failure

**Found by** a model tester, on separate processes.

**Symptom.** A claimant withheld its upload, and an honest auditor went into backoff.

**Cause.** The verifier fetched the whole upload from the auditor, which discarded it between two parts to make room for a later audit.

**Fix.** An auditor keeps an upload from the request for its first byte to that for its last, for at most `MAX_STEPS_IN_FLIGHT` attempts, and discards newer ones instead.
Excusing the release was rejected, because hostile auditors could then each waste a transfer.

**Cost.** It may lack a newer upload meanwhile. Its memory is unchanged.

**Test.** `test_audited_upload_is_kept_from_its_first_part_to_its_last`.
