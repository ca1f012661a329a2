# A rollback adopted a snapshot of removed steps

Found by an independent model tester in the unreleased [`SnapshotAdoption`](snapshots-were-not-adopted.md), on real processes.

**Symptom.** After a rollback, steps committed that no holder could rebuild.

**Cause.** The leader adopted a snapshot from a report that preceded the rollback. We had reasoned that a snapshot up to the retained version belongs
to the retained history. But that is only the version of its first range, and later ranges are of later steps.

**Fix.** The record has the count of discarded steps at which its stage was loaded, and the ledger rejects any other.

**Test.** `test_rollback_adopts_no_snapshot_with_ranges_of_removed_steps`.

**Cost.** One more field in the record. A snapshot that is rejected must be written again. It was not measured.
