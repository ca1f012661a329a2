# The bottleneck named the wrong machine

**Found** by a model tester, with throttled processes. A slow backup showed as its stage's optimizer, and workers that all paused showed as their healthy verifier.

**Cause.** The optimizer's time was all of `Prepare`, with the wait for the second copy. The verifier's time was the median worker's unexplained wait, which cannot tell who caused it.

**Fix.** `replicate_blobs` returns how long it waited after the local write, and that is the resource `backup`. The verifier is charged only the utilization that it has
[measured itself](slow-verifier.md), and the rest of the wait is `worker_delay`.

**Still open.** A verifier's pauses or full link lower its estimates of the workers' rates. If its stages do not move, the bottleneck can then name a worker's link, beside the right warning.

**Tests.** `test_throttled_backup_verifier_is_not_reported_as_the_optimizer` and `test_throttled_workers_are_not_reported_as_the_verifier`, which were expected failures.
