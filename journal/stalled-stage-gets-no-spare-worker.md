# A stalled stage got no worker although another had a spare one

Found by independent model testers of honest runs and of the volunteer's client.

**Symptom.** With 7, 3 and 1 live workers, of which the 7 were pinned, nobody moved and nothing committed. The same happened if a stage's second
worker never finished its download.

**Cause.** A stage under 85% of the mean capacity was never a donor, and a downloading worker counted as one that can commit.

**Fix.** A stalled stage takes from any stage that has more than its own quorum. Only workers that have the weights, or are within their timeout,
count against a stall. A donor must have at least as many connected workers as the target. Otherwise the first downloads of a large model, which
outlast the timeout, would send finished workers to start again elsewhere.

**Cost.** A donor can be left with exactly its quorum. That [does not lower the quorum](rebalancing-gives-attackers-a-quorum.md).

**Tests.** The last two in `tests/coordinator/test_rebalancing.py`.
