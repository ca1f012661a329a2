# A run stayed diverged after an honest worker returned

Two untried leads suspected it, and `test_stage_with_only_attackers_commits_nothing` failed with it once.

**Cause.** Three of four workers uploaded noise. Their noisy reviews passed it off as rounding, so no audit refuted it. The checksum rejected the shares,
without a penalty. The attackers kept most of the work, and too few microbatches passed.

**Fix.** If no review repeats an upload with a violation, peers redo it, and its worker gets a failure. Five harness seeds had needed 5, 6, 22, 67 and over 80
attempts for five steps after the return. Each now needs 5.

**Cost.** In a model so diverged that float32 does not determine the gradient, honest workers can get such failures. Failures never evict.

**Not changed.** With 3 attackers of 5, 78 of 80 harness runs resumed. The other two had one seed, in which an honest worker's uplink was 30 kbit/s, and its reviews
did not arrive. One honest worker is no quorum, so that stage must stall. In one run, the hostile majority gave an honest worker a strike.

**Test.** `test_returning_honest_worker_ends_the_stall_of_noise_uploads`.
