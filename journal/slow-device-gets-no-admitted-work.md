# A very slow device contributes to no step (open)

Found in the harness, by the model that examined [late challenges](shadow-challenges-gave-failures.md).

**Symptom.** An honest worker took 0.5 s longer for each task than its peers. It passed its shadow shares, but contributed to none of 260 steps. With 0.1 s, it did contribute.

**Cause.** The periodic selection of starved workers allows for their links, but not for their devices. The deadline of a computation follows from the peers' times, so peers take over each share.

**Fix.** None was tried. A longer deadline in those attempts would only move the limit, and every delaying attacker in backoff would get it too.

**Test.** `test_p5_worker_with_a_slow_device_contributes_in_a_period[slowest_device]` is expected to fail.
