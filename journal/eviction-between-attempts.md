# A last strike between attempts recorded no eviction

An independent model tester of recovery found it. The verdict on a shadow share arrived during a pause. The worker was
no longer live, but still a member, which kept its stage below the quorum.

**Cause.** Only an attempt recorded a verifier's decisions.

**Fix.** While no attempt is open, the leader applies the eviction policy to the strikes in the ledger. That also covers a
leader that crashed between the two records. Evicting with every last strike was rejected: between an attempt's last round
and its commit, it would refuse the step.

**Test.** `test_last_strike_during_a_pause_is_recorded_as_an_eviction` in `tests/testing/test_eviction_records.py`.

**Cost.** The leader reads the stored strikes while no attempt is open. It was not measured.
