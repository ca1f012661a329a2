# Outages of all workers gave the fastest ones long backoffs

A model tester found it [at 16 × 30 workers](stalls-at-scale.md).

**Symptom.** After the third outage of all workers, 214 of 432 honest workers had a backoff of 256 attempts, and steps took 8.8 s in place of 6.8.

**Cause.** A disconnection or a missed deadline was the worker's own failure, even if all workers had one at once. The same fast workers are busy at each outage, and each failure multiplied their backoff by 8.

**Fix.** The failure applies at once, as before. If most of the attempt's live workers then disconnect within four attempts, or are past a deadline at the same moment, those workers get back the backoff that they had before.
They must also be a quorum, which the hostile third is not. Each still needs a pass before it counts as verified.

| Real processes, 2 × 6 workers, one run each | Remaining backoffs after the third outage, before | Now |
|---|---|---|
| All killed (the tester's script) | 21, 21, 239, 239 | None |
| All frozen for 12 s | 237, 237, 237, 237, 501 | None |

The run at 16 × 30 was not repeated.

**Cost.** An attacker that fails during a real outage is excused too. Its earlier backoff stays, and its next failure counts. In a stage of three, one honest peer's loss at that time is enough.
An outage of half of a stage or less still counts against each worker. So does one in a stage whose live workers are no quorum.

**Tests.** `tests/verifier/test_shared_outages.py`.

## Options rejected by reasoning

- More than a third as the threshold: a hostile third and any one honest disconnection would reach it.
- The existing excuse of a pause: it divides the backoff by 8 and ends it after four attempts, so an attacker at the longest backoff would gain from each outage.
- Counting only silent connections: a keepalive takes up to 5 s, and the failures come after a fraction of a second.
- Adding up the late workers of several attempts: on unsteady links, attackers would often be excused.
