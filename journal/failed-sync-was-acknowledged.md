# A mirror acknowledged an entry whose sync had failed

Suspected by a model tester from reading the code, and reproduced with real SQLite files and a library that fails `fsync`.

**Symptom.** An append failed in its sync. The leader repeated it, and the mirror acknowledged it while every sync still failed.

**Cause.** The frames of the failed commit stay in the write-ahead log, and a new connection can recover them from the page cache. The reloaded chain had the entry, so the repetition wrote nothing.

**Fix.** After a disk error, a mirror makes a durable write before it acknowledges anything. A second sync alone would not suffice, because Linux marks the pages of a failed one as clean.
So the first durable write of each connection runs a checkpoint, which writes the frames again. That covers coordinators and restarts too.

**Limit.** A concurrent reader can keep the checkpoint from completing. **Cost.** One checkpoint after each start or disk error.

**Tests.** `whose_sync_failed` and `rewrites_the_frames` in `tests/storage/test_faulty_syncs.py`.
