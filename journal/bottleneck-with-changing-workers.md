# The status reported latency when a slow verifier's active workers changed

**Found by** `test_slow_link_is_the_bottleneck`. With a verifier's uplink at 0.2 Mbit/s, the status said "latency", and estimated that link's utilization as 50%. The threshold is 60%.

**Cause.** The usage meter summed each worker's waits over a period of four steps, and took the median of the sums. A worker without requests measures nothing,
so the steps in which it had none counted as idle time of the verifier. In the last period of the trace, only three of the six workers had waits in all four steps.
The others had them in two or three steps. The first guesses were wrong: the meter counts refused attempts, and the last period's step time of 26.8 s is above the status's 24.8 s, which raises the ratio.

**Fix.** The meter takes the median in each step, over the workers that answered in it, and sums the medians.

| Period | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Busy seconds per step, before | 13.0 | 12.0 | 15.9 | 12.3 |
| After | 14.1 | 15.8 | 15.7 | 16.4 |

The final status now gives 66% of a 24.8 s step. The margin is still small, and the first period stays below the threshold.
A worker that has requests for only part of a step still lowers the estimate, and requests that fail are not counted.

**Cost.** One median per step instead of one per period, and one addition per reply. It was not timed.

**Tests.** `test_change_of_the_active_workers_does_not_lower_the_estimate` gives 2 s instead of 8 s without the fix. `test_slow_link_is_the_bottleneck` is unchanged and passes.
