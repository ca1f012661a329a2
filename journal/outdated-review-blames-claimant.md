# A late false review put the claimant into backoff

An independent model tester of verification found it. A suspect's shadow share begins with the review of a
committed case. The suspect held it until its peers had released the weights, and then answered wrongly. Three of its
9 honest peers got no work for 130 steps.

**Cause.** No peer could join the dispute, and an undecided dispute gave the claimant a failure.

**Fix.** The review of a committed case can blame only the reviewer. In any other undecided dispute, the claimant
gets a failure only if a quorum contradicts it. Otherwise it must pass a shadow share, without a backoff.

**Tests.** `test_undecided_dispute_is_a_failure_only_if_a_quorum_contradicts` and
`test_false_review_of_a_committed_case_costs_the_claimant_nothing` in `tests/verifier/test_auditors.py`.

**Cost.** A wrong claimant that no quorum contradicts gets a shadow share in place of a backoff. It was not measured.
