# A copy of a restored node kept the write-ahead log of the discarded history

Found by a model tester, on separate processes.

**Symptom.** A crashed verifier's `nodes/` was copied, and copied again after a restore of 4 steps. `status` on the copy showed 20 steps, and `export --allow-outdated` wrote the discarded step.

**Cause.** [A node leaves an empty write-ahead log](second-copy-kept-a-stale-wal.md), but `restore` left none, so SQLite applied the first copy's.

**Fix.** `restore` writes an empty one before the ledger. That also replaces one that remains after only `ledger.sqlite` was deleted.

**Cost.** One empty, synced file for each verifier. Not timed.

**Test.** `test_copy_of_a_restored_node_replaces_the_wal_of_an_earlier_copy` in `tests/deployment/test_later_restores.py`.
