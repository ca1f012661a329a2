# An eviction's evidence said "steps 1 to 0"

**Found by** a model tester, once, with 256 workers and overlapped attempts.

**Cause.** `first_step` and `last_step` are the steps of the first and the last strike. With overlapped attempts, a later strike can be for an earlier step.

**Fix.** `describe_evidence` sorts the two, which also corrects the text of stored evictions. The records are unchanged, because the history checker needs the last strike's step. A strike between the two can still lie outside the range. The run with 256 workers was not repeated.

**Test.** `test_evidence_lists_its_steps_in_ascending_order`.
