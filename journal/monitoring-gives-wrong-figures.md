# Monitoring gave wrong figures after a rollback, a pause or a move

Found by independent model testers of the connectors, of the dashboard and of the operator's tools.

| Symptom | Cause | Fix |
|---|---|---|
| The alert missed a dead coordinator, step 0, and a stall after a long rollback | It needed a series that was then absent | It fires unless some series shows a commit or a pause. The time of the last commit is always exported |
| A counter fell in a rollback | It was the step count | That is a gauge, and `commits_total` counts |
| A stage's audits fell after a move | They were summed over its current workers | The ledger's state counts by stage |
| `stagewise_leader` was 1 without a quorum | Any status counted | Only a current one does |
| Goodput was a tenth for 20 steps after a pause | The pause was in the window | The window starts at the last resume, rollback or restore |
| Workers kept the credit of deleted steps | Deliberate, but against the guide | Checkpoints keep the counts |
| TensorBoard kept deleted steps, and repeated others | Nothing told it | A session start hides them |
| The page had no loss curve, no notice of the rollback, unlabelled dots, two step times, and "training" workers in a pause | Labels and an empty list | Corrected |

Leaving every long interval out of the goodput was rejected, because that also hides stalls. Renaming `committed_steps_total` would break existing
queries. The alert was checked with `promtool test rules` for progress, a stall, a pause, and a coordinator that dies in either state.

**What remains.** Weights & Biases keeps rolled-back rows. After a rollback of over 200 steps, the two time charts are empty until steps commit.

**Tests.** The last tests of each file in `tests/dashboard/`, and `tests/coordinator/test_status.py`.

**Cost.** The ledger's state and checkpoints hold more counts, and `rate()` queries must use `stagewise_commits_total`. The added size was not measured.
