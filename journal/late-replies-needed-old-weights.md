# A late reply got no verdict once its weights were gone

**Found by** an expected failure of 0.6.0.

**Symptom.** Zeros that arrived 1.5 s late gave no first strike within 20 attempts.

**Cause.** A late reply was audited anew, and by then no peer had the weights. Late input gradients were ignored.

**Fix.** A peer has repeated the task, and its auditors' digests decide the late reply too, in both directions. Such a repetition is audited at any `audit_fraction`,
by a majority of the live voters: with only the routine 10, a model tester's late zeros got no strike in a stage of 24.

**Cost.** Those audits. A late upload still has no verdict, because peers redo it with other seeds.

**Test.** `test_p4_worker_that_sends_late_zeros_is_evicted_in_time[late_first_strike]`.
