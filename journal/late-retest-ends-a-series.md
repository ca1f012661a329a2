# One late, correct retest ends a series of strikes (open)

**Found by** an independent model tester of the audits. A worker sent zeros, except in the retest after its third strike, which was 2 s late.
Its eviction took 24 attempts on real processes, and 14 without the delay.

**Cause.** `find_retest_deadline` reserves attempts only for the case that the retest fails. The attempts that open meanwhile pass `retest_end`, so five new strikes are needed.

**Not built.** Counting `retest_end` from the end of the retest saves one strike, which by calculation still gives 22 attempts. The deadline must also reserve attempts for the series.

**Test.** `test_p4_worker_that_passes_one_late_retest_is_evicted_in_time` is expected to fail.
