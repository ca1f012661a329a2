# Colluders outvoted honest reviewers with the claimant's vote

An independent model tester of verification found it. Two of a stage's 8 workers reviewed with the same value at the edge
of a quantization cell. They got honest reviewers struck, and 3 of them evicted, at no cost.

**Cause.** A hand-off claim agrees with every value in its cells. The honest claimant's vote therefore made a third of the
stage a quorum, from which the true value was far away.

**Fix.** A review that agrees with the claim is outvoted only by a quorum of reviewers, without the claimant.

**Test.** `test_colluders_at_the_edge_of_a_cell_outvote_no_honest_reviewer` in `tests/detection/test_audits.py`.
