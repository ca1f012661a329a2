# One late, correct retest ended a series of strikes

**Found by** an independent model tester of the audits. A worker sent zeros, except in the retest after its third strike, which was 2 s late.
Its eviction took 24 attempts on real processes, and 14 without the delay.

**Cause.** `find_retest_deadline` reserved attempts only for the case that the retest fails. The attempts that open meanwhile pass `retest_end`, so five new strikes are needed.

**Fix.** The deadline also allows for a pass: attempts wait before `retest_end`, unless five new strikes would still fit. The limits on strikes are unchanged.

| The late, correct shadow share | Attempts to evict on the harness, seeds 0 to 3 | With the fix |
|---|---|---|
| Second | 15, 14, 18, 20 | 15, 14, 16, 20 |
| Third | 22, 23, 24, 21 | 18, 20, 18, 18 |
| Fourth | 24, 24, 26, 23 | 14, 14, 15, 14 |

**Not built.** Counting `retest_end` from the end of the retest saves one strike, which by calculation still gives 22 attempts.

**Cost.** A late honest worker is treated exactly like a timely one. After four consecutive strikes and a late pass, a fault in its next share evicts it,
where the delay used to end the series. The waits can also begin up to five attempts earlier, within the same budget.

**Test.** `test_p4_worker_that_passes_one_late_retest_is_evicted_in_time`.
