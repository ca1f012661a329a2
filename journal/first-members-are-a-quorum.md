# A stage's first members were a quorum

**Found by** a model reviewer of the [earlier lists](voters.md). 0.5.0 stalled in this case.

**Symptom.** Two colluders that were the first of 20 members committed forgeries while the others were absent. The property test found a variant, in which the others are live but slow.

**Cause.** An earlier list of any length could vote, and slow newcomers did not raise the quorum.

**Fix.** An earlier list needs 11 of its members, and live newcomers count. The stall names the remedies that are safe first.
Workers that join after a crowd has left now extend an earlier list, whose quorum then exceeds a third of both groups together.

**Cost.** A stage that started with under 11 workers stalls after a crowd of over twice its size. See [one-honest-voter](one-honest-voter.md).

**Tests.** `test_hostile_initial_members_alone_are_no_quorum`, `test_hostile_initial_members_commit_no_forgery_and_evict_nobody`, `test_workers_that_join_after_a_crowd_count_toward_12_of_30`.
