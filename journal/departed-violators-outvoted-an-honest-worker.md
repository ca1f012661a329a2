# Violators that had left outvoted an honest worker

Found by one failure of `test_stage_with_only_attackers_commits_nothing`, on real processes. Three of four workers sent zeros. The operator evicted two of them,
and 18 ms after the second eviction the honest worker got a strike.

**Cause.** A quorum of violators outvotes nobody, but only connected workers counted toward it. The review of a worker that had just left still counted as a vote.

**Fix.** The violating quorum of a dispute includes every worker that has a review in it.

**Cost.** A dispute whose violating reviewers leave ends without a strike, as it would if they had stayed.

**Test.** `test_violators_that_leave_after_their_reviews_outvote_no_honest_worker`, which hides the connections from that count. The race itself was seen only once.
