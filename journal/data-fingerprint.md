# Detecting a change of the training data

The ledger stores sample IDs, not tokens. Without a check, a replaced corpus, a standby with other
files, or the default corpus under another Python release changes what those IDs mean.

## Decision

Each `Epoch` record carries the coordinator's `DataVersion`: `data.revision`, a fingerprint and a
token count. The fold keeps the first version of the highest revision. A coordinator compares its
own with that in every round of its election loop, so a standby exits while the leader is still
healthy. It compares again after its own epoch is confirmed, because that epoch also confirms a
predecessor's unconfirmed one.

## Options

| Option | Why it lost |
|---|---|
| The fingerprint in `origin.json`, beside the fixed settings | It is lost with the disk, and says nothing about a standby. |
| The fingerprint in `Genesis` | It could never change, and a run must be able to change its data. |
| A record of its own | It costs an append, and a standby needs another timer to watch for it. |
| Rejecting a mismatched `Epoch` in the fold | The leader validates against confirmed records only, so an unconfirmed epoch before it could make a stored record invalid. |
| Hashing every file at each start | A restart would take as long as reading the corpus. |
| Sizes and modification times | They differ between copies, and shards often have equal sizes. |
| A flag that accepts the new data | Left in a service file, it would accept every later change. A revision applies once. |

Token files are sampled instead. With 1,024 blocks, opening a 4 GB file took 18 ms from the page
cache and 3.9 s from a busy disk, so the count is 256. `prepare-data` hashes its output while it
writes, which covers a corpus that is prepared again with one changed token.

A write to a mapped file changes the samples of a running coordinator, and a truncation ends it with
SIGBUS. The sampler therefore compares the size and the modification time before each read. A rename
over the file needs no check until the restart, because the map keeps the old content.

## What remains

A same-length edit of a large token file that misses every block passes at a restart.
