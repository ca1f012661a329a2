# The 7B model at real size

A stage of the 7B model has 405M parameters (536M with the embedding or the head), a snapshot of
6.5 GB, and hand-offs of 512 x 4,096 values. Code that was correct at 1.6M parameters did not commit
a step at this size.

"Loaded" below is a shared 32-core Zen 5 VM with a load average of 40 to 150. CPU times there are
up to twice those of an idle machine, and wall times mean little.

## Event loop stalls

`python benchmarks/real_size/wire_stalls.py` runs a 10 ms timer in every node of a local cluster, and dumps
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

`python benchmarks/real_size/wire.py hand-offs`, bfloat16, loaded, one thread for each library. The payloads
alone are 4.3 GB.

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

The target is 2 s on 4 cores in 6 GB. The memory is met and the time is missed:

| 4 cores | Check | Digests | Peak |
|---|---:|---:|---:|
| Zen 3 without AVX-512, otherwise idle, before | 6.1 and 7.6 s | not timed | 9.1 GB |
| The same, after | 3.3 to 3.7 s | 0.4 to 0.5 s | 5.5 GB |
| Zen 5, load 22, after | 2.6 to 3.2 s | 0.25 s | 5.5 GB |
| Zen 5, load 18, after, int8 | 3.2 to 3.9 s | 0.17 s | 3.5 GB |

The four projections of each result are 550 GFLOP a step, or 0.83 s on 4 cores at the measured
165 GFLOP/s. The rest is passes over 8 MiB tensors that do not fit in a core's cache.

## Threads

The benchmark had set one thread for each library, and `stagewise verifier` had not. With the
defaults, each concurrent check started its own OpenMP team and shared OpenBLAS's pool. On the idle
Zen 3 machine the int8 hand-offs then took 17 s, and the 30 uploads 53 s and 422 CPU seconds on 16
cores. The verifier now limits the libraries to one thread, and `numerics/parallel.py` splits large
operations into independent tasks.

The first version of that did not finish one reduction in 45 s. Every torch call releases and
reacquires the interpreter lock, and half of the profile was context switches. Decoding 202M values:

| Threads | Values in a task | Wall | CPU |
|---:|---:|---:|---:|
| 1 | 0.13M | 0.36 s | 0.36 s |
| 4 | 2.1M | 0.15 s | 0.52 s |
| 16 | 0.5M | 0.80 s | 2.01 s |
| 16 | 6.3M | 0.17 s | 0.79 s |

An operation now uses at most 6 threads, with tasks of 3.1M values, and 3 uploads run at once.
Decoded uploads also reuse their memory. The gain of that alone was not measured.

## Uploads, optimizer and log

`python benchmarks/real_size/wire.py weights --arrival-seconds 0 8`: 405M parameters, 30 int2 uploads, 16 Zen 5
cores, load 19 to 47, two steps each. The target is 5 s in 32 GB. The time is missed by 4 to 5 times.

| Uploads arrive | Check and sum | Optimize | Store | After the last upload | Peak |
|---|---:|---:|---:|---:|---:|
| At once | 17.5, 18.3 s | 6.3, 6.4 s | 0.8, 1.2 s | 24.6, 25.9 s | 23.2 GB |
| From 4 s to 8 s | 20.4, 21.3 s | 7.6, 6.6 s | 1.4, 1.2 s | 21.4, 21.1 s | 23.5 GB |

Transfers hide the tables (0.6 to 2 s, during the flow) and about 4 s of the checks. They hide no
more because each worker's codec fills most of the upload budget, so no upload is early. The peak
excludes a step's hand-offs (2.2 GB at int8) and snapshots in transit (6.5 GB each).

In isolation the kernels of one upload take about 1.4 s on one core, which would be 2.6 s for 30 on
16 cores. Together they take 3.5 CPU seconds each and keep only 6 cores busy. An upload makes about
ten passes over 1.6 GB, and the additions to the sum are serialized. Decoding, checking and adding
each tile while it is in the cache would remove most passes and lock acquisitions. It needs a
tiled form of the checksum, and was [built later](codec-kernels.md).

## The whole chain

`taskset -c 16-31 python benchmarks/real_size/wire_chain.py --microbatches 64 --steps 2`, Zen 5, load 21,
single runs. Workers are elementwise, and the checks are computed but their verdicts are ignored.

| TLS library | Microbatches/s | CPU ms for each stage and microbatch: verifier, worker |
|---|---:|---:|
| OpenSSL 3.0 | 6.8 | 92, 32 |
| OpenSSL 3.6 | 7.9 | 85, 29 |

hivemind's figure is 3.0, from an earlier run on this kind of machine, and the target of 30 is missed.
It allows 33 ms for each stage and microbatch. A stage makes 6 transfers of 4 MiB, since every
tensor goes to a worker and back, and AES-GCM alone takes 17 ms for them at OpenSSL 3.0's 2.9 GB/s.
The projections take 13 ms. That leaves 3 ms for the kernel and all copies. OpenSSL 3.6 encrypts
5 times faster on this CPU. In a verifier's profile, the kernel had 23%, `memmove` 15%, AES 15% and
the projections 16%. A run with 128 microbatches on the Zen 3 machine did not finish its 5 steps in
130 s.

A trusted node no longer trims its heap. Page faults end after the third step; their share of the
time before this change was not separated from the heap's growth.

## The whole model

The available machines have 25.7 GB of free disk and 4 GiB for each of at most 8 cores. A verifier
stores its own stage and a neighbour's. For 11 steps, the preset's 16 stages do not fit:

| Stages | Snapshot, middle and end | Log of a step | Two middle stages: written, required | With one end stage |
|--:|---|---|---|---|
| 16 | 6.5 and 8.6 GB | 0.48 and 0.64 GB | 23.6, 36.5 GB | 27.4, 42.5 GB |
| 32 | 3.2 and 5.3 GB | 0.24 and 0.40 GB | 11.8, 18.3 GB | 15.6, 24.2 GB |

These sizes are calculated. The requirement includes room for the next snapshot. Half the layers
would have fit in 16 stages. All 32 layers in 32 stages were chosen, because the weights and the export
are then the real ones.

A microbatch had 128 tokens in place of 512. In a rehearsal with 3 stages at 512 tokens, a CPU worker
took 0.7 s forward and 2.7 s backward, which makes about 3 minutes a step with 32 stages.

```
stagewise init run --preset 7b --coordinator ... --verifier ... --set model.stage_count=32 \
    --set model.sequence_length=128 --set training.microbatch_count=4 \
    --set training.step_count=11 --set scheduling.min_workers_per_stage=2
```

The rest is the preset: Muon, every microbatch audited, and one step in flight, since the ramp takes
2,000 steps. The data was the default byte corpus. There were 39 Zen 5 virtual machines with 196 cores,
and one TCP connection between two such machines carried 47 MB/s. They ran a coordinator, 33 verifiers,
70 honest workers with 4 threads, and two of `benchmarks/detection/attacking_worker.py`
(last in `5d99b07`). A middle
verifier shared its 5 cores with two workers of distant stages. The last verifier only kept a backup.

| One run | Result |
|---|---|
| Steps | 11 committed, each with all 4 microbatches. The first came 236 s after the leader's election. |
| A step after the evictions | 55 to 64 s: flow 17 to 18 s, reduce 13 to 14 s, prepare 23 to 33 s |
| `noise` at stage 8, `upload_poisoning` at stage 24, both with `reviewer=honest` | A strike in each of the first 5 attempts, then evicted. Step 0 has two correct microbatches of the second, with a peer's weight gradient. |
| Honest workers | None late, no strike, none evicted |
| Verifier 16 killed with SIGKILL, restarted after 3 s | One refusal. The stage was loaded after 29 s, and the next step committed after 103 s. |
| Peak memory, middle and end stage | Verifier 8.1 and 13.6 GB (estimated 9.0 and 15.8); worker 5.5 and 7.7 GB (required 7.1 and 11.5) |
| `export --dtype bfloat16` on a further machine | 200 s during training, and 194 s after it. The 27 GB download was in a tmpfs, and the output has 13.5 GB. |
| `transformers` 5.27 | Loads 6,738,415,616 parameters from both exports, with no missing or unexpected key. |

On the samples of step 4, the export after 4 steps has a loss of 11.335, and the ledger has 11.340.
The last export has 8.97 on them, which first looked like a replica that lags its master. On 8 unseen
samples it has 10.96, near the ledger's last 11.18, so the model had fitted those samples. With a
learning rate of at most 3.3e-6, the run says nothing about convergence.

### Late honest workers

A deadline came from the peers' longest time for the same kind of request. At real size, requests of
one kind differ several times in cost, and the cheapest often comes first.

| Cause | Observed | Change |
|---|---|---|
| A backward task repeats the forward pass and sums the weight gradient | 2.7 s after tasks of 0.7 s | A pass count in the request's cost. That missed challenges and audits. |
| A challenge of one microbatch has no pass | Challenges and audits were still late | A minimum for each kind, in multiples of a hand-off's compute time |
| A challenge of more is an audit and a second sample | Over 7.3 s, with passes of 1.2 s, loaded | Its minimum rose from 3 passes to 5. |
| Each operation on a chunk of 1,024 blocks ends in a barrier of all threads | An upload took 7 s, or 14 s beside another one | Chunks of 16,384 blocks if there are several threads |
| Sampling, encoding and perturbing cost time for each parameter, not for each token | Audits of 0.4 s, then 1.2 s with a gradient sample, then 7 s in a dispute | A term for that work, and the full grace period for a large stage |

On 4 loaded threads, the `int1` encoding of 202M values takes 2.9 s with chunks of 1,024 blocks, 2.0 s
with 4,096, and 1.1 s with 16,384 or 32,768. One thread takes 1.0 s with 1,024.

The rehearsals at 512 tokens hid the last cause. The first run of the whole model found it, and was
stopped. Only 5 of the 32 stages had enough workers to replace a late one, so a wrapper around
`stagewise verifier` also logged how much of its deadline each awaited request of over 0.25 s used:

| Whole model | Steps | Honest workers declared late | Requests over their deadline | Largest fraction of a deadline |
|---|--:|--:|--:|--:|
| Without the last change | 3 | 8 | 40 of 878 | 1.69 |
| With it | 11 | 0 | 0 of 4,222 | 0.70 |

The constants were chosen from the first of these runs, on the same machines. The cost: a silent
auditor of a 405M stage is replaced up to 14 s later than before.

## GPU

No GPU was available. The CUDA paths of the worker and of Muon have never run, and
these targets are unmeasured: 12 GB of device memory, 0.3 s a step outside the passes, and the
agreement of GPU and CPU workers. [Memory](worker-memory.md) was counted, and
[agreement](float32-agreement.md) was measured between two CPU implementations.

`benchmarks/kernels/executor_gpu.py stage --device cpu --share-size 1` runs the last `7b` stage on CPU
tensors. On 6 loaded threads, a step has 20.4 s of passes and 4.8 s outside them.
