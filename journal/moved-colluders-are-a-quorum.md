# Two colluders that moved into a stage were its quorum

**Found by** a model tester, on separate processes. Four of a stage's five honest workers went offline, and the coordinator moved two colluders in. They were two of seven members,
committed 56 to 63 forged steps in each of three runs, and evicted the one live honest worker. The script fixed the draw by pinning all others.

**Cause.** Moved workers were an [earlier list](visitors-raise-the-quorum.md) that needed only a third of the highest attendance, because they are drawn at random. But a draw of two is all hostile
in 1% of outages if a tenth is hostile. Workers that moved back to their own stage counted too, and they are not drawn at all.

**Fix.** The list is deleted, so a worker that moves in raises the quorum like any newcomer. The planner also gave a stalled stage no worker from a donor that was smaller than it.
With the raised quorum, that left a stage of 15 absent members short of its 8, beside donors with workers to spare. A donor now gives whatever exceeds its own quorum, until the stage has enough.

The script now ends with no forged step and no honest strike (one run).

## What it costs

A stage whose `n` members are all absent needs `n / 2 + 1` others, up to 11, where it needed `n / 3 + 1`. That is 4 in place of 3 for 7 members, and no change from 30 on.
So two stages of 7 stall if one loses all its workers and the other loses one more. A newcomer ends that stall, and so does the eviction of the absent members.

## The two seeds that stalled

We had expected the planner to end the stalls of seeds 0 and 7 in `tests/simulator/test_rebalancing.py`. It cannot. Both have six live workers: a donor of 6 members, and a stage of 7 absent ones.

| Split | What would have to be a quorum | Result |
|---|---|---|
| 3 stay, 3 move | 3 of 10 members | This bug |
| 2 stay, 4 move | 2 of 6 members | The same bug in the donor: two colluders are those that stay in 1 of 15 draws |
| 3 move, and count as a quorum *of their donor* | 3 of the donor's 6, which include an honest one | Sound on paper if the bound holds in every stage. But the target's verifier does not know the donor's members, and the script's donor, with 2 hostile of 5, would pass its breach on. Not built |

The test therefore demanded a commit by a possibly hostile third. It first gave the donor a newcomer whenever fewer than 7 honest workers were left, which a model tester judged weaker: it would hide any other stall.
Now the newcomer comes only after a stall that names the shortage, with fewer than 7 live workers. `run_below_its_quorums_stalls` forces that stall, and its end, for any seed.

**Tests.** `two_colluders_that_move_in`, `only_above_a_third` and `colluders_that_move_back` in `tests/verifier/test_members.py`; `raised_quorum` in `tests/coordinator/test_rebalancing.py`.
