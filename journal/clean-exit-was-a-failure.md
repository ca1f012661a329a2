# A clean Ctrl-C counted as a failure

An independent model tester of the operator's tools found it. Two of four clean exits gave a failure, and then a backoff of 256 attempts.

**Cause.** The verifier closed a draining link once it had no share, although it could still owe an audit.

**Fix.** It also waits for the worker's audits, and for the verdict on a shadow share that it has delivered.

**Test.** `test_draining_worker_answers_its_audits_and_gets_no_failure` in `tests/verifier/test_worker_sessions.py`.

**Cost.** A clean exit also waits for the worker's open audits and its shadow share. It was not measured.
