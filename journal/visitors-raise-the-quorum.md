# Past visitors raised a small stage's quorum above its workers

**Found by** a model tester, on separate processes. After two groups of three visitors, three workers that never left stalled for good, where 0.6.0 went on.
After five visitors, one `zeros` attacker stalled them and was not evicted.

**Cause.** The [fix for turnover](turnover-lowers-the-quorum.md) counted every absent member, and no earlier list had fewer than 11.

**Fix.** A set is also a quorum if it exceeds a third of the highest attendance, is a majority of the live voters, and includes over a third of the members before some arrival.

| Condition | It stops |
|---|---|
| The highest attendance, and the connected workers | Colluding first members after a crowd |
| Over a third of an earlier list | Colluding newcomers that replace members |
| A majority of the live voters | Colluding first members beside honest live workers |

**Cost.** The guarantee needs a hostile third at every arrival, and not only among today's members. Two colluding first members commit after four single visitors have left, as in 0.6.0
(`no_quorum_after_single_visitors`). Three honest workers after their visitors send the same messages, so a rule can stall both or neither.
The property tests now exempt colluders that exceed a third of both the highest attendance and an earlier list.

A stage still stalls if its remaining workers are at most a third of its highest attendance, or if all of them are late replacements.

**Test:** `test_initial_members_commit_and_strike_after_any_turnover_of_visitors`.

The same count stalled a stage of 7 that lost all workers: 3 moved in, and raised the quorum to 4 (`tests/simulator/test_rebalancing.py`). Moved workers are drawn at random, so they are a list of their own. That list [let two colluders commit](moved-colluders-are-a-quorum.md), and is gone.
