# The status named the wrong bottleneck under refusals

With a verifier's uplink at 0.2 Mbit/s, the status said "latency", and estimated that link's utilization as 18%.

**Wrong guess:** that a link which is never idle hides the workers' peak rates, so that its waits count as their downloads. We listed it as a known issue with that cause,
and planned a new estimator. A trace of the meter showed otherwise: keepalives waited over 2 s behind the payloads, and two of three attempts were refused.
The meter divided its busy times by the attempts, and the status divided them by the time between commits.

The meter now counts prepared steps, so both sides of the ratio include the refusals. `test_slow_link_is_the_bottleneck` has the case.

With more pending requests, the estimates for 0.2 and 1 Mbit/s fell to 54 and 51%, so the first guess was partly right. The upper third of the waits in place of their median gave 56 and 59%.
If a worker waits for longer than it downloads, its downloads now count for the verifier too. Both cases pass with that, the slower one narrowly.
