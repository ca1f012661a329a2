# Direct I/O went through Python's unaligned buffer

Found by a model's review of release 0.6.0, and shown by a model tester on XFS with `largeio,allocsize=64m`.

**Symptom.** Every blob above 4 MiB failed with `EINVAL`, so no snapshot could be stored and no step committed.

**Cause.** Python sizes a file's buffer by `st_blksize`. The writer assumed that a block of 4 MiB bypasses it. With a larger buffer the block was copied, and written later from unaligned memory.

**Fix.** Temporary files have a buffer of 64 KiB. An unbuffered file would also work, but its `write` may be partial. Reads already use `preadv`. It costs nothing.

**Test.** `prefers_larger_blocks` in `tests/transport/test_disk.py`. A first version used a buffer of 64 MiB and passed without the fix: the whole file fitted, and was written after direct I/O had been switched off.
