# One verifier at real size

A stage of the 7B model has 405M parameters (536M with the embedding or the head), a snapshot of
6.5 GB, and hand-offs of 512 x 4,096 values. Code that was correct at 1.6M parameters did not commit
a step at this size.

"Loaded" below is a shared 32-core Zen 5 VM with a load average of 40 to 150. CPU times there are
up to twice those of an idle machine, and wall times mean little.

## Event loop stalls

`python benchmarks/wire_stalls.py` runs a 10 ms timer in every node of a local cluster, and dumps
all stacks when the timer is late. `cluster.failover_seconds` is 2. Single runs, loaded.

| Cluster | Longest verifier stall before | After | Longest worker stall before | After |
|---|---:|---:|---:|---:|
| 2 stages of 102M, default codecs | 2.19 s | 0.22 s | 1.21 s | 0.31 s |
| 2 stages of 102M, float32 everywhere | 5.22 s | 0.54 s, before huge pages | 2.64 s | 0.46 s |
| 1 stage of 405M, default codecs | 5.59 s | 0.19 s | 2.18 s | 0.41 s |

Before, the 405M cluster committed no step in 300 s: 5 refusals and 12 reassignments, because each
attempt's first snapshot caused a failover. After, it has none of either, also across a restart of
the owner. The verifier's peak memory fell from 33.5 GB to 22.6 GB.

| Cause | Stall | Fix |
|---|---:|---|
| `msgspec` copies the snapshot and the update log with the interpreter lock held, so a thread does not help | 5.6 s | `protocol/parts.py` encodes only the MessagePack headers, and NumPy joins the parts. The formats are unchanged. |
| A weight delta was copied and encrypted for all workers in one loop iteration | 4.3 s for 2 float32 deltas | Frames share their large payloads, and TLS encrypts a slice only when the socket has room. |
| `begin_attempt` derived the upload checks' tables from all weights | 2.5 s | They are computed in a thread during the flow. |
| `encode_full` and the export copied the weights into `bytes` | 2.0 s | They are views. |
| Freeing a 6.5 GB `bytes` object, 1.6M pages | 1.5 s | `BlobBuffer` uses huge pages. This was visible only after the others were fixed. |
| `gradient.clone()` for the first upload | 1.3 s | The first gradient is the sum. |

`seal_uploads` and `end_attempt` were suspects, but read only sketches: `end_attempt` takes 10 ms,
and neither appears in a stall. Running the whole detector in a thread was rejected. A cancelled
phase cannot stop its thread, which would then change the evidence during the next attempt. The
detector's mutable state therefore stays on the event loop, and only the immutable tables moved.

Shadow uploads had no limit on concurrent decoding, at 1.6 GB each. They now take turns.

## Deadlines

With no measured task, the disconnect limit was 64 s. A worker whose first task took longer was
disconnected before it could give a measurement, at every attempt. Beside faster peers the limit was
10 s. Both limits now add the time of the pending passes at 5 GFLOP/s, which is 83 s for each real
microbatch and 1 ms on `tiny`. A worker far beyond its peers' time loses its share and keeps its
connection. The cost: if the last active worker of a real stage hangs with a live connection, the
stage waits that long, and `status` names it. A worker also batches at most 1,024 tokens, since the
first result of a batch waits for the last. `tests/verifier/test_pool.py` checks the limits in
virtual time.

## Hand-offs

`python benchmarks/wire.py hand-offs`, bfloat16, loaded. The payloads alone are 4.3 GB.

| Change | CPU seconds | Peak |
|---|---:|---:|
| Start | 15 to 18 | 8.9 GB |
| The detector's projection on oneDNN: 1.6 ms for each tensor, against 3.9 ms on OpenBLAS | 10 to 13 | 8.8 GB |
| One malloc arena (not adopted) | 10 to 13 | 8.6 GB |
| Decoded tensors and magnitudes from NumPy's allocator | 13 | 6.4 GB |
| One compute thread for each core, in place of 32 | 9 to 10 | 5.5 GB |

- The first guess for the memory was the rows that observations retain. They are 0.1 GB. The heap
  grew by about one freed 8 MiB tensor for each result, and stopped when NumPy allocated them.
- One product with both projections side by side was no faster than two: 3.5 to 5.1 ms against 3.3.
- A bfloat16 product takes 1.9 ms for both, but rounds the sketches. That changes the checksum's
  error model, so it was not adopted.
- Packing the projection for oneDNN beforehand was slower (2.1 ms), and `vector_norm` with the
  infinity norm takes 12.5 ms for the block maxima, against 0.9 ms for `amax` and `amin`.
- The digests of a step, 4.3 GB of BLAKE3, ran on one thread after the flow. They now use all.
