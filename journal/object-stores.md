# Backups and exports in object stores

**Problem.** A 7B backup has over 100 GB, and belongs in a bucket. On a disk, one rename makes an output complete. A store has no rename.

## Completeness

The manifest, or an export's `config.json`, is uploaded last, after a listing has shown every other object at its size. `restore` checks each blob's hash as before.
After a failure, the command deletes what it uploaded, except when the last upload itself failed: its reply may have been lost, and deleting then would leave a manifest without blobs.

Two commands on one path could mix one's ledger with the other's manifest.

| Lock | Result |
|---|---|
| A conditional write of one object (`mode="create"`) | Tried first. `s3fs` reported the conflict as a generic `OSError` with errno 22, not as `FileExistsError`, and not every store has such writes. |
| Each command writes its own object, and then lists | Chosen. It needs only read-after-write consistency. Both may refuse, but never both proceed. |

A killed command's path is refused, not reused, because nothing shows that its command is dead.

Only object-store schemes are accepted. `memory://` would report a backup that vanishes with the process, and `sftp://` shows a file while it is written.

## Streaming

Staging the whole backup first needs its size on the operator's disk. Instead each blob is checked, uploaded while the next one downloads, and deleted. A restore downloads
straight into the verifier's directory. An export is staged whole, because its shards are a small fraction of a backup.

`python -m benchmarks.operations.object_store`, one round: a model of 71 million parameters with two pinned steps, a backup of 3.7 GB, and two running verifiers.
The client, the verifiers and SeaweedFS shared two AMD EPYC cores and a busy disk.

| Seconds | Directory | URL | `s3fs` alone |
|---|--:|--:|--:|
| `backup` | 9.3 | 49.6 | 34.5 |
| `restore`, into two verifiers | 27.5 | 34.2 | 10.6 for one copy |
| `export` | 8.8 | 11.3 | |

On two cores nothing overlaps, so an upload costs about the sum of the other two columns. The peak memory was 2.0 GB for `backup` and 1.1 GB for `restore`, against 0.15 GB with a directory:
`s3fs` buffers ten parts of 50 MB for each of four files. No object of a 7B stage's 6.5 GB, and no remote store, has been tried.
