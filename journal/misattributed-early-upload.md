# A worker was struck for another's upload

An independent model tester of verification found it. A slow worker sent NaN as its early upload, took over a second
microbatch, and withheld the upload of both. The peer that redid the first microbatch got the strike.

**Cause.** An early upload was stored under its work items, without its sender.

**Fix.** It is used only while its sender still has those work items.

**Test.** `test_early_upload_is_not_attributed_to_the_worker_that_redoes_it` in `tests/verifier/test_upload_requests.py`.

**Cost.** A peer that takes over the work items must send its own upload. It was not measured.
