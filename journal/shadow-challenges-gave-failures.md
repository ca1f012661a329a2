# Late challenges of shadow shares gave failures

Suspected by a model that read the code, and reproduced in the harness.

**Symptom.** An honest worker on a slow link had no admitted work, and took 1 s for each challenge. It collected failures, which cause a backoff of up to 512 attempts.

**Cause.** The challenge of a shadow share has a deadline, so that peers can audit the payload without its answer. Each missed deadline was charged to the worker's `PauseBudget`, although no step had waited.

**Fix.** A missed deadline is not charged while the worker has only shadow work. The share still does not pass.

**What remains.** A reply after `task_timeout_seconds` is still a failure. So are repeated late audits, with or without admitted work: steps wait for those, and the backoff keeps their worker out of the draw.

**Cost.** An attacker can delay the challenges of its shadow shares up to the timeout without a failure. Its payload is audited all the same.

**Test.** `test_p9_late_challenges_of_shadow_shares_give_no_failure`. It was not run on real processes.
