# Workers raised their own share of the audits

An independent model tester of collusion found it. Seven unchanged workers of 30 capped their uplinks, and got 52% to
57% of the audits.

**Cause.** A worker without admitted work has four times the weight in the draw, and the others' queued uploads lower
theirs. Both depend on links that the workers control.

**Fix.** The weights are limited so that none exceeds 1.4 times their mean. That holds whatever produces the weights.
A uniform draw was rejected without a measurement: the slowest audit ends an attempt, and the limit still lets the draw
avoid the slowest 28% of the workers. The mean is over the candidates, so it rises while honest workers are offline, in
backoff, or too slow for the weights.

**Test.** `test_idle_reserve_workers_get_a_bounded_share_of_the_audits` in `tests/verifier/test_goodput.py`.

**Cost.** More audits go to workers with busy uplinks. That was not measured separately.
