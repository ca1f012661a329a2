# A second copy of `nodes/` kept the first one's write-ahead log

Suspected by a model tester from reading the code, and reproduced with real files.

**Symptom.** A node's directory was copied at 5 entries, and again over that copy after a clean stop at 50. The copy did not read as 50 entries.

**Cause.** A clean stop deleted `ledger.sqlite-wal`, so the first copy's stayed. SQLite does not check that a write-ahead log belongs to its database.

**Fix.** A node that stops, and a launcher that ends, leave an empty one. No cost. Nodes of earlier releases still delete it.

**Test.** `test_second_copy_replaces_the_write_ahead_log_of_the_first` in `tests/storage/test_faulty_syncs.py`.
