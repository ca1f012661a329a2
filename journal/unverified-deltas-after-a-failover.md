# A new owner could send unverified deltas

A model tester found it by reading `load_replica`.

**Cause.** A new owner reads only parts of the logs, which their blobs' hashes cannot check. It checked the last replica's hash, but served the last five deltas under the hashes that the logs named.
A damaged hash in an earlier log went unnoticed. So did damage in the part of a delta that the snapshot already contains. A worker refuses such a delta, and would get a failure and a whole download.

**Fix.** The rebuild hashes the replica after each of those logs, and serves only the deltas that it has applied whole between two checked hashes. A mismatch falls back to the load of the whole state, which repairs the blob.

**Cost.** Up to five more BLAKE3 passes over the replica in a failover, on all cores. It was not timed at real size.

**Test.** `damaged_hash_in_an_earlier_log_is_refused`.
