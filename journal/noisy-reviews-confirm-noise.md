# Noisy reviews confirmed an upload of noise

Found by the fault test of a stage with only attackers, which failed now and then. Release 0.4.0 has the fault too.

**Symptom.** Three workers that upload noise, alone in a stage of hidden size 32, committed a step within 25 attempts in 7 of 24 harness runs.

**Cause.** At that width about one noise upload in ten is only an outlier, with a slope such as 0.06 ± 0.18. The attackers' repetitions are noise too,
also on perturbed weights. That looks like a rounding error above 100%, and a weight gradient's tolerance follows the rounding error without a limit.

**Fix.** A flagged upload needs a review within 2% of each claim if its slope is significantly wrong, or if its worker has a recent violation.
The same 24 runs then commit nothing.

The first guess was that the checksum's new noise model had made violations rarer. Release 0.4.0 has as many outliers. Limiting the tolerance of every flagged
upload was rejected: on memorized data, an honest gradient is mostly rounding error, and its checksum is too noisy to confirm it.

**Cost.** Such an honest upload is redone if its slope is over two standard errors from the limit. A hostile quorum that repeats its noise exactly still passes as an
outlier; see [a stage of only attackers](stage-of-only-attackers.md).

**Test.** `test_noisy_reviews_excuse_no_upload_that_the_checksum_doubts` in `tests/testing/test_hostile_minority.py`.
