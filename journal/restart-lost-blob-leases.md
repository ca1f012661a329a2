# A verifier's restart lost the leases of a backup or an export

Suspected by an independent model tester of blobs.

**Cause.** Leases were in memory, and a starting verifier deletes garbage before the command's next renewal. After a restart of both holders, the command failed.

**Fix.** Each garbage collection stores the leases if they have changed, and the first one reads them.
A delay of the first collection was rejected, because a verifier with a full disk needs it at once.

**Test.** `test_lease_outlasts_a_restart_and_its_end_does_too`.

**Cost.** One small file, written whenever the leases have changed. Leased blobs also outlast a restart. It was not measured.
