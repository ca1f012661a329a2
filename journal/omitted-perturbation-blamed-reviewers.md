# Reviewers that omitted the perturbation got an honest worker evicted

Found by an independent model tester of the disputes.

**Symptom.** On ill-conditioned work, from AdamW at a learning rate of 0.3, one hostile worker of three reported no rounding error in disputes.
An honest worker with other kernels got 14 strikes, and was evicted in attempt 212.

**Cause.** The claimant votes with a rounding error of 0, because it perturbs nothing. With one reviewer less than a quorum, it formed
a majority that held no honest measurement of the rounding.

**Fix.** If a majority needs the claimant's vote, it blames a reviewer only beyond 8 times the rounding error that a quorum of reviewers stays within.
A quorum includes an honest worker. The tester's runs with 3 and 6 workers then gave no strike.

**Cost.** If only a quorum reviews, a false reviewer can avoid its strike for errors up to 16% by overstating its rounding.

**Test.** `test_omitted_perturbations_outvote_no_reviewer_whom_rounding_explains`.
