# Colluders that returned during an attempt made a false majority

**Found by** a model tester, by reading. A test of the pure rules confirmed it. It was not shown on separate processes.

**Symptom.** Three of seven members collude, and two of them are absent when an attempt opens. Five are then live, so three digests were a majority. The colluders
could commit without the four slower honest workers being asked, and outvote one that had answered.

**Cause.** An absent member keeps its vote, but the majority was that of the workers that were live at the opening.

**Fix.** A vote counts as live every voter that was so at the opening or has sent a digest. To take the vote from returning members would be simpler, but overdue honest workers need theirs.

**Cost.** One set difference for each use of the majority.

**Tests.** `colluders_that_return_during_an_attempt`, and `minority_of_the_live_voters`, which now draws such absences and failed for all three seeds.

**The fix caused a bug,** which a model tester showed on separate processes. A worker that lags behind the weights is not live, so its own digest raised the majority of its probe's vote.
The probe had stored only the digests of a majority of the live voters. With an odd number of them, its zeros were never outvoted. The claimant now does not raise the count: only a live worker gets admitted work,
so no commit depends on it. The test is `outvotes_the_probe_of_a_lagging_one`.
