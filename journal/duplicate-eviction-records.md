# One eviction gave two records

The [fault runs on real machines](real-machine-faults.md) had 26 records for 24 workers.

**Cause.** Concurrent attempts each compared a decision with the ledger while the other's record was not yet confirmed.

**Fix.** One lock covers the comparison and the append, for attempts and for the operator.

**Test.** `test_concurrent_attempts_record_an_eviction_once` in `tests/testing/test_eviction_records.py`.

**Cost.** Evictions are appended one at a time, and a commit waits for one in progress. It was not measured.
