# The scrub missed damage to an open ledger

Found by an independent model tester of recovery, on real processes.

In a paused run, one bit of a superseded frame in a verifier's `ledger.sqlite-wal` changed, or its ledger was deleted.
Ten minutes later nothing had noticed. After a power loss and the loss of the other disk, an eviction was gone, or no node
had a ledger.

The scrub read only entries, through the open connection and its cache. SQLite checks WAL frames only in a recovery,
which silently drops all frames after a bad one. The inode was checked only by writes.

Each pass starts with `reload_from_disk`: it checks the inodes of both files, empties the WAL with a checkpoint, drops
SQLite's and the kernel's caches, and reads all metadata on a new connection. The chain then checks the metadata's hashes
and its last entry, before the entries. `PRAGMA integrity_check` was rejected, because it would block appends while it
reads the whole file.

Damage to the WAL within the ten minutes before a power loss still shortens that copy, which then counts as an old disk.

Test: `tests/storage/test_scrub.py`.

**Cost.** Each pass makes a checkpoint, and reads the ledger from the device.
