# With a high `min_live_workers`, a false review rejected an honest share

An independent model tester of verification found it, with one `false_reviewer`.

**Cause.** A dispute ended once a quorum agreed, but its claim counted as confirmed only with `min_live_workers` votes.

**Fix.** The dispute draws reviewers until it has those votes.

**Test.** `test_false_review_removes_no_microbatch_if_a_step_needs_more_than_a_quorum` in
`tests/testing/test_hostile_minority.py`.

**Cost.** More reviews in a dispute, only if `min_live_workers` exceeds the quorum. It was not measured.
