# An edit that kept a token file's length passed, and `touch` ended a coordinator

The first was known from the design of the [fingerprint](data-fingerprint.md). An independent model tester of the connectors found the second.

**Cause.** The fingerprint sampled 256 blocks, so that a restart would not read the corpus. While running, the modification time stood in for the content.

**Fix.** The ledger also has a hash of every token. A cache keyed by inode, size and both file times keeps restarts short; the change time cannot be
set back. A running coordinator hashes a file again when those change. An upgraded run adopts the hash of its first new leader, because the
old fingerprint must keep matching. Comparing with the hash in `.meta.json` was not enough, since files of other tools have none.

**Cost.** The first start on each machine reads the whole corpus. Damage that changes no file time is missed while the cache has the file.

**What is impossible.** A nanoGPT file has no header, count or checksum, so each prefix of even length is a valid file. A truncation before the
run starts cannot be told from a smaller corpus. A later one changes the fingerprint.

**Tests.** `test_edit_of_one_token_of_a_large_file_is_refused` and `test_touched_token_file_is_still_read` in `tests/data/test_ordinary_files.py`.
