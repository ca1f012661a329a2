# With four verifiers, a replaced one and one old disk forked the ledger

An untried lead of release 0.6.0, which a model tester reproduced on separate processes.

**Symptom.** Two of four verifiers and the standby were cut off, and the operator replaced one of the two. After 71 reported steps and an eviction, the leader's side went down,
a third verifier returned with an old disk, and the cut-off nodes woke up. The standby led at once, with no receipt, and committed a fork in which the evicted worker contributed.

**Cause.** Outside evidence was required if the restarted and the missing verifiers were a quorum. But *half* of the verifiers suffice to record a replacement, and the replaced process, which
had kept running, counted as current. With an odd number of verifiers the two conditions are the same, so only four, six and some shared machines had the gap.
A leader that had been cut off accepted the old disk for the same reason.

| Option | Result |
|---|---|
| A replacement needs a whole quorum of the others | A run that has lost two of four could not be repaired. |
| Treat three of four as a bare majority, which needs a witness | Built first. Three fault tests failed: after a power loss with one machine gone for good, the coordinator may be on that machine. |
| **Require the outside evidence of a full restart** | Chosen. An election needs receipts, or all coordinators. A leader accepts the restarted mirror once all coordinators answer, and otherwise steps down for such an election. |

**A wrong guess.** The first version applied the leader's check to the replacement itself, which is never current at the start of its epoch. The leader stepped down in every epoch. The election has
already had the evidence for the incarnations that it saw.

**What remains.** With two verifiers, a replaced one and an old disk are the whole quorum, and both answer. That is the stated limit of the receipts.

**Cost.** With one of four verifiers down, the restart of another takes `2 * cluster.failover_seconds` longer, and an election more if a coordinator is down too.

**Test.** `tests/storage/test_replaced_machines.py`, `of_four`: both forms confirmed two entries at one index before. The tester's script now stalls and names the missing receipts.
