# Faked shortages repeated the draw of the moves (narrowed, still open)

A known bug of release 0.6.0.

**Cause.** Each move was a new uniform draw, so attackers could be absent in one stage after another, and stop once a stage suited them. The budget of moves began again with each leader.

**Change.** Each worker gets a secret key at its enrolment, which fixes its rank for each stage. A short stage takes back the workers that enrolled there, and otherwise takes the first in that order
from the largest stages. The same shortage then brings the same workers, under any leader.

## Measurements

In the planner, the attackers of one random stage at a time are absent, and win if any stage ever meets the condition. The long runs have a new leader every 30 shortages.

| Runs that the attackers win | 4 x 30, 6 each, 60 shortages, of 300 | The same, 300 shortages, of 100 | 16 x 30, a random tenth, 200 shortages, of 100 | A random fifth, 60 shortages, of 100 |
|---|--:|--:|--:|--:|
| **Over a third of a stage's votes** | | | | |
| At the start | 0 | 0 | 0 | 32 |
| 0.6.0 | 79 | 100 | 10 | 96 |
| A fixed order, from any donor | 0 | 1 | 2 | 92 |
| A fixed order, from the largest donors | 3 | 19 | 2 | 92 |
| **Its own workers first, then that** | 1 | 2 | 2 | 92 |
| **Over 10 votes, which is what a forgery needs** | | | | |
| 0.6.0 | 141 | 100 | 32 | 100 |
| A fixed order, from any donor | | 10 | 10 | |
| Its own first, then from the larger half of the donors | | 7 | 8 | |
| Every earlier worker first | 2 | 10 | 5 | 100 |
| **Its own workers first, then the largest donors** | 6 | 8 | 7 | 100 |

Taking from any donor left stages of 25 where the largest donors leave 28, and failed five tests of the balance. Remembering every earlier worker needs more state, and its gain is within the noise.

**It is still above chance,** which is 0.14% for the tenth. A short stage is filled to the donors' level, so 7 absent attackers bring about 7 newcomers, and then return beside them. Which donors can give varies, so the attackers see many subsets of a
small set. Most such stages have 35 to 40 members, where a forgery also needs all 10 secretly drawn auditors.

## Wrong guesses, and what is left to try

- That moving the newest arrival first would bound the draws. On paper it lets attackers sort the few workers that circulate, which is worse than chance.
- That the choice of donors caused the rest. All variants are within the noise.
- Untried: a worker that moves for capacity votes only once the workers that it replaces have been absent for long. A stall needs two thirds of a stage absent, so a hostile third cannot fake one. But with 10 auditors, a worker without a vote adds almost no capacity.

## A second attempt: moved workers go home

A moved worker returned to its own stage as soon as that had 2 less capacity than its host, so that no shortage could build on the last one. This was a patch of the planner only, and is not committed.
The runs have 16 × 30 workers, a random tenth hostile, and 200 shortages, each in a stage with at least 4 attackers. The stages are counted at the moment when the attackers are back.

| Of 100 runs | Over a third of a stage | Over 10 votes | Moves in a run |
|---|--:|--:|--:|
| Today | 4 | 6 | 342 |
| With the return | 1 | 2 | 901 |

The gain is near the noise, and costs 2.6 times the downloads. It cannot reach chance either: `h` absent attackers bring about `h` workers, and vote beside them on their return.
With 11 such workers, the binomial chance of over 10 votes in any of 16 stages is 3%. Only one design avoids it: a worker that has been replaced gets its vote back only once its replacement has left.
An absent attacker could then at best be exchanged for another. That needs a new ledger record and two downloads for each honest absence, and is not built.

**Cost.** About 30 bytes in each enrolment. Workers of earlier releases are ranked by their invitation's ID alone.

**Tests.** `bring_no_new_draws` in `tests/coordinator/test_rebalancing.py` had 37 wins of 40 before, and allows 2. `gain_no_further_vote` is expected to fail. The tests of the draw's uniformity now give their seed to the workers' keys.
