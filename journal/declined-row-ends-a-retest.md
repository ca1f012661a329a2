# A declined row ended a retest

Found by an independent model tester of the verification code.

**Symptom.** Workers doubled a gradient, and returned an empty payload for one microbatch of each share. Five of eight remained after 80 steps, with one strike. Without the empty payload, all left within 13 attempts.

**Cause.** An admitted share continues without a declined microbatch, but a shadow share stopped, so the gradient was never requested.

**Fix.** A shadow share also continues: its hand-offs are audited, and then the upload of the remaining microbatches. It can give a strike, but passes only if it is complete.
On real processes, such a forger now left after 11 attempts. Before, it remained after 60 steps.

**Cost.** An incomplete shadow share takes an upload and its audit too. A faulty device that declines one microbatch and sends a wrong gradient for the others now gets that strike.
A worker that declines or fails its whole share still gets none, and no admitted work.

**Test.** `tests/testing/test_declined_rows.py`.
