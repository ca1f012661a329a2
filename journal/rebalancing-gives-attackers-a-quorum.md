# Enrolment and moves gave attackers a stage's quorum

Found by independent model testers of collusion and of recovery.

**Symptom.** While workers could not reach one verifier, all four honest workers of another stage moved there. Its two attackers
then committed over 270 corrupt steps, and evicted the honest ones when they returned. Separately, five newcomers of 52 workers
capped their uplinks, all joined one stage, and were 5 of its 8.

## Causes and fixes

| Cause | Fix |
|---|---|
| A newcomer joined the stage with the least capacity, which slow or absent allies lower | It joins a stage with the fewest workers, counting slow, absent and evicted ones |
| Suspects and absent workers were never drawn for a move | The draw is among all enrolled workers, and continues until it hits one with the weights |
| A move removed a member, so the donor's quorum fell, and it could give more | A moved worker stays a member until a newcomer replaces it |
| A stage at which nobody arrived got more workers for ever | While more are missing than connected, two go at a time, and at most a quorum until the next commit |
| A donor was drained to exactly its quorum for mere speed | For speed, it keeps two quorums less one, which hold an honest quorum |
| Five absent workers fake a shortage, so attackers could repeat the draw for months | Moves for speed are limited to one for each enrolled worker in a leader's term |

The third row is the invariant: if at most a third of a stage's members are hostile, no number of moves out of it makes them a quorum.

## The chance of a hostile quorum

Calculated from the hypergeometric distribution, for 48 attackers among 480 workers.

| Stage | Quorum | For one stage | For any of 16 |
|---|--:|--:|--:|
| 30 workers | 11 | 4.2 × 10⁻⁵ | 6.7 × 10⁻⁴ |
| 32, the worst nearby size | 11 | 8.5 × 10⁻⁵ | 1.4 × 10⁻³ |
| 11, to which the old rules drained a donor in one round | 4 | 1.7 × 10⁻² | at most 0.28 |

This is the chance at one moment. Each complete turnover of the volunteers, and each 480 moves, is about one more draw.
It assumes that attackers do not see how many workers each stage has, which the dashboard shows. With that, they could time their
joins to the end of each round of 16.

## Rejected

- **No move until an earlier one arrives.** One moved worker that dies would stall the stage for good.
- **A uniform draw for newcomers.** It also defeats timing, but gives stages of 30 ± 5, and leaves stages of a small run empty.
- **Counting only workers that are not evicted.** After the operator evicts 20 absent workers of a stage, the next 20 newcomers would
  all join it, and attackers can keep invitations for that moment.
- The first version took a moved worker as live if its deadline had not passed. A test with long intervals between reports then
  drained 15 stages to 11 workers. It now uses the previous census.

## Cost

A newcomer may be moved soon after it joins, and downloads a second stage. A donor keeps its old quorum, so it stalls after fewer
departures. An empty stage fills in several rounds.

**Tests.** `tests/coordinator/test_rebalancing.py` and `tests/detection/test_membership.py`.

## What a second tester found in this fix

- **Moves before the first commit still lowered the quorum**, because the members were then simply the enrolled workers. Two colluders committed
  over 40 corrupt steps. The ledger's state now keeps those departures.
- **Absence still steered newcomers**, through the moves that it causes. Workers are now counted at the stage where they enrolled.
- **Four moved workers that never arrived stalled their stage for good.** Each newcomer now allows one more move, and so does a timer
  whose interval doubles. In the planner, an outage of 5.5 hours costs each of 15 donors at most two workers.
- **Six honest workers stall at 3, 2 and 1** if the first stage still counts three moved members. That is the invariant, and it stays: the three
  could include two colluders. A newcomer or `verification.min_live_workers` ends the stall.
  A later model let the planner spread them to 2, 2 and 2. Two given workers were alone in the donor for 215 of 3,000 seeds; the exact chance is 1 in 15.
  The departures in `test_donor_that_has_shrunk_to_three_workers_can_spare_one` give the same reports as the link outage above, so no rule can pass that test and prevent the attack.
  A third model calculated a quorum from the draw: the smallest that the attackers among the remaining workers reach with a chance of at most 10⁻⁴.
  With a hostile third, it is 11, 10 and 9 once 20, 15 and 11 of 30 workers remain, and still 3 for 3 of 6. That does not end this stall, so it was not built.

The test of a uniform draw failed on the new code with a count of exactly its bound, 70. Over 20,000 seeds the counts are within 2.4% of their mean.
It now has 4,000 seeds and a bound of 10% in place of 400 and 30%.

**Later.** A donor can now [go below its quorum](voters.md#a-shrunken-run) for a stage that workers can reach.
