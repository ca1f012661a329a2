# A slow majority was never asked

**Found by** a model tester, on separate processes. Two colluders were a stage's first members, and three honest workers with over 8 times slower downlinks joined. All 89 steps committed a forgery.

**Cause.** A quorum confirmed an undisputed claim, and two of five are one. The vote thus ended before the draw reached its last tier, the only one with slow workers.

**Fix.** An undisputed claim that lacks some of its auditors needs a majority of the live voters too.

**Cost.** If half of a small stage's live workers are slow, each step waits for one of them. The fast half sends the same messages as two colluders, so no rule can exempt it.

**What remains.** One honest voter stops no hostile majority of the live voters (`one_honest_voter_of_three`).
To wait for every live voter lets one slow worker set the pace: one in ten took over a fifth of the goodput ([one-honest-voter](one-honest-voter.md)).
A slow newcomer is no member, so it stops counting while it is absent or overdue.

**Test:** `test_slow_majority_stops_a_forgery_of_the_initial_members`.
