# What a failover costs under load

A killed verifier or leader should cost at most three step times beyond the failover timeout. An attempt on idle links takes about three step times,
so the pipeline must refill at once. `benchmarks.goodput.failover` kills each just after a commit, in a real `home` cluster with standbys.
It counts the step times that the next commits have lost, with the timeout. Times are in seconds of the 7B run, and each row is one run.

| Run | Step | Verifier: first commit, lost steps | Leader: first commit, lost steps |
|---|--:|--:|--:|
| 4 stages of 5 workers, before | 7.2 | 33, 5.8 | 28, 3.0 |
| 16 stages of 30 workers at an eighth of the speed, with the first change | 11.0 | 100, 8.1 | 35, 2.1 |
| 4 stages of 5 workers, with all three changes | 8.1 | 41, 2.6 | 28, 1.8 |

A new leader already met the target. A verifier had three further costs.

1. **The window reopened by one attempt for each commit**, as after any refusal. The commits came at 33, 48, 56 and 71 s.
   That limit is for faults that recur, and a failover removes its cause. The window now fills at once.
2. **The workers downloaded all weights.** The dead owner had not sent the last delta, and the new owner had no deltas. In a run of 10 workers, 8 lacked it,
   and the first attempt ran on 3. The update logs contain the deltas, so the replay now keeps the last ones.
   The first log after a snapshot names no base, so a failover in that one step still needs the download.
3. **The refused attempts finished their audits one after another**, each with a timeout of one flow. Those with a failed flow now do so concurrently. Its gain was not measured alone.

**The full shape [missed the target](overloaded-verifiers.md#faults-at-16-stages-of-30-workers) with all three.** The small run hid the second cost, and I expected the first change to suffice.
