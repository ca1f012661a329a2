# A slow majority was never asked

**Found by** a model tester, on separate processes. Two colluders were a stage's first members, and three honest workers with over 8 times slower downlinks joined. All 89 steps committed a forgery.

**Cause.** A quorum confirmed an undisputed claim, and two of five are one. The vote thus ended before the draw reached its last tier, the only one with slow workers.

**Fix.** A vote that lacks some of its auditors asks every live voter until a majority has answered.
The first version also refused the claim without that majority. Three withholding workers of five then stalled the two honest ones (`test_stage_with_only_attackers_commits_nothing`), so a quorum still suffices once all have been asked.

**Cost.** If half of a small stage's live workers are slow, each step waits for one of them. The fast half sends the same messages as two colluders, so no rule can exempt it.

**What remains.** One honest voter stops no hostile majority of the live voters (`one_honest_voter_of_three`).
To wait for every live voter lets one slow worker set the pace: one in ten took over a fifth of the goodput ([one-honest-voter](one-honest-voter.md)).
A slow newcomer is no member, so it stops counting while it is absent or overdue.

**Test:** `test_slow_majority_is_asked_about_a_claim_of_the_initial_members`.

Two colluders that overrule one honest voter send the same digests as two honest workers that outvote one attacker. A rule that stops the first lets one worker stall any stage of three.

## A fault of that fix

It drew the missing majority as a last resort, which includes violators. Three attackers with uploads of noise then disputed every result of two honest workers, and the stage stalled for good
(`ends_the_stall_of_noise_uploads`). `Need.MAJORITY` asks slow workers, but no violators. So a neighbour that makes slow honest workers violators can still keep them out of a vote.
