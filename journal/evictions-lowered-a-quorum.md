# Evictions and `min_live_workers` lowered a quorum

Suspected by an independent model tester of scheduling, from reading.

| Symptom | Cause | Fix |
|---|---|---|
| After a newcomer joined and was evicted, 3 colluders of 9 members committed alone | It had replaced an absent member, which did not return | The detector state keeps the replaced members, and an eviction restores one |
| The eviction of a moved worker lowered the quorum of its former stage | Every eviction counted at every stage | It counts only at the worker's current stage |
| With `min_live_workers = 12`, 30 members became 12, and the quorum fell from 11 to 5 | Any number counted as the operator's trust in all remaining workers | Members are forgotten only until the quorum equals the number |

**Rejected.** An evicted member could stay in the count for good. A stage that has evicted its attackers would then need as many
live workers as before. And if the operator's evictions restored moved workers, the eviction of all absent workers could not end a stall.

An independent model tester then found that evicting all absent workers did not end a stall if some had moved. Such evictions count
again once all the stage's remaining workers are no quorum.

**Cost.** After turnover, the operator must also evict the replaced workers to lower a quorum. The detector state grows by a few bytes for each.

**Tests.** `tests/verifier/test_members.py`, and `test_eviction_of_a_newcomer_gives_colluders_no_quorum`.
