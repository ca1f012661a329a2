# A slow voter was counted as live, and never drawn

**Found by** simulator seed 23314. A model reviewer found the cause.

**Symptom.** A stage of three, with one slow worker and one that withheld everything, committed 1 of 40 attempts.

**Cause.** An attempt opened because a quorum was live, but even the last tier of the draw omitted workers that are over 32 times slower than the fastest two.

**Fix.** A final tier has every live voter. It is used only for a vote that is otherwise undecided, so the cost is a slow step in place of a refused one.

**Test.** `test_p9_slowest_worker_audits_while_the_third_of_its_stage_withholds`, which replaces the seed.
