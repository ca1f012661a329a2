# A shadow share removed the deadline of a step's request

Found by an independent model tester of the verification, on real processes.

**Symptom.** A worker uploaded, failed its next task, and withheld the answer to the upload's challenge. In 3 of 5 runs, no step committed for 8 to 10 s, and no stall was reported.

**Cause.** The task error ended the worker's admitted work before the challenge was sent. It then got a shadow share, during which only admitted work and audits had deadlines.
The parts of a large upload and the task with known losses had the same gap.

**Fix.** Each request records whether a shadow share sent it. Every other task has a deadline. In 5 runs of the tester's script, the longest gap between commits was then 1.0 s.

**Cost.** A worker without admitted work that gets the task with known losses is now held to the minimum link rates too.

**Test.** `test_p9_task_of_a_step_has_a_deadline_during_a_shadow_share`.
