# `status` divided one period's work by another period's step time

**Found by** CI. After replies had grown by 10 bytes, `test_slow_link_is_the_bottleneck` reported latency for a stage with uplinks of 100 kbit/s, at a utilization of 54%.

**Wrong guess.** I thought that the active workers changed within a period, and summed each step's busiest worker. That gave 57%, and I discarded it.

**Cause.** Busy times are of a period of four steps, and the divisor was the mean of all recent commits. Overlapped steps commit in bursts, so a period lasted from 3.8 to 9.0 s.

| Utilization of the busiest uplink, over 36 steps | Before the longer replies | After |
|---|---|---|
| From its bytes and the period's duration | 60 to 69% | 57 to 66% |
| Reported | 58 to 100% | 49 to 100% |

**Fix.** A verifier reports the mean step time of the same period, which is the divisor unless the period had an outage. That adds one number to each stage's usage. The test is unchanged.
The true figure is still near the threshold of 60%, so a change of the scheduler can fail it again.

**Test.** `test_utilization_is_relative_to_the_measured_steps`.
