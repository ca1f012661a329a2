# A backup kept the blobs of a failed attempt

Found by `test_truncated_backup_restores_no_ledger`, which failed in one full run: the blob that it truncated was not part of the backup's step.

**Cause.** If a blob is deleted before its lease, `backup` starts again with a later step, in the same directory. The earlier blobs stayed there.
The backup was right, but could have had up to five times its size.

**Fix.** The other blobs are deleted after the transfer, so a repetition can still reuse them.

**Cost.** None.

**Test.** `test_backup_keeps_no_blob_of_a_failed_attempt`.
