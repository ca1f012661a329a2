# The fault matrix did not record one of its own outages

Found by the first run of `benchmarks/faults/matrix.py` under the stricter check of P4.

**Symptom.** Most scenarios reported that one attacker remained for 23 to 48 attempts.

**Cause.** The scenario stops all attackers at the start, and starts one before each fault. One had sent zeros in attempts 2 and 3 before it was stopped.
The checker exempts only recorded outages, and this one was not recorded. In the traced run, the attacker returned in attempt 19, and got its fifth strike in attempt 25.

**Fix.** The scenario records the outage. Its limits, timing and workload are unchanged, and so is the product.

**Test.** The matrix itself. The tests in `tests/promises/test_faults.py` are too short to show it.

**Cost.** None for a run, because only the benchmark changed.
