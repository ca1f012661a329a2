# The local launcher

## Problem

`stagewise local` runs 497 processes, each of which needs PyTorch, and should fit in 24 GiB. It must
restart dead nodes and leave none behind, even when it is killed itself.

## Process structure

Nodes are forked from a fork server: a separate process that imports and exercises the node code,
calls `gc.freeze()`, and never starts a thread or an event loop. The launcher is then free to use
both, and to run inside pytest. `multiprocessing`'s fork server was considered and not tried: it
re-imports `__main__` in each child, and does not kill a stopped child when the parent dies.

- The fork server kills and reaps all nodes when its socket to the launcher closes. Each node also
  sets `PR_SET_PDEATHSIG`, for the case that the fork server is killed.
- The first version had one lock, inherited by the nodes, and a 10 s timeout to cover the exit of a
  killed launcher's nodes. That delayed the refusal of a second launcher by 10 s. Now the launcher
  has its own lock, which refuses at once, and waits on the nodes' lock.
- A port stays bound, without `listen`, while its node is down. Otherwise one of the 480 workers'
  outgoing connections could take it.
- A worker's key is derived from the run's secret and its invitation ID is its name, so a worker
  needs nothing on disk, and the summary can map ledger entries to attackers.
- The first `nodes.json` listed only running nodes. After a clean stop it lacked the coordinator,
  whose directory is what a reader wants then. It now lists every node, with `is_running`.

## Memory

The first full `tiny` run took 13.7 GiB. `home` was on its way to more than 35 GiB. The experiments
below use 2 stages of 30 workers for 5 steps, and give the peak of the mean private memory of a
worker. They ran once each on a heavily loaded 32-core AMD EPYC, so differences under 3 MiB are
noise, and system time (all 60 workers) is only a rough guide.

| Change | `home`, MiB | System time, s | `tiny`, MiB |
|---|---|---|---|
| glibc defaults | 70 | 5.8 | |
| mmap and trim thresholds of 32 MiB, one arena | 71 | 5.2 | 39 |
| Thresholds of 1 and 2 MiB | 57 | 10.1 | |
| ... and no oneDNN cache | 48 | 15.6 (and 33% more user time) | |
| ... and `MKL_DISABLE_FAST_MM` | 62 | 17.4 | |
| float32 kernels compiled before the fork, 32 MiB thresholds | 72 | 6.2 | 32 |
| bfloat16 kernels too, 32 MiB thresholds | 79 | 6.1 | 35 |
| ... with 2 MiB thresholds | 63 | 8.6 | |
| Free chunks retired before the fork, 32 MiB thresholds (**ample memory**) | 55 | 8.5 | 22 |
| ... with 2 MiB thresholds | 45 | 16.1 | |
| ... with 1 MiB thresholds and `malloc_trim` every 2 s | 43 | 10.5 | |
| ... with a 128 KiB mmap threshold (**scarce memory**) | 39 | 16.5 | |
| ... and saved activations freed when new weights arrive | no change | | |
| ... and Python's partly used pools filled before the fork | no change | | |
| ... and `PYTHONMALLOC=malloc` | 41 | 18.1 | |

The `home` preset changed from float32 to bfloat16 workers during the first rows, which cost most of
the time spent here. Live C heap grew by 10 MiB a step in the cluster, and not at all in a
single-process float32 reproduction. It was not a leak: for bfloat16 every product goes through
oneDNN, which keeps a compiled kernel for each shape, and each share size is a new shape.

Compiling the kernels before the fork made things worse at first. The warm-up left about 40 MiB of
free chunks in the middle of the heap. Each child scattered its tensors over them, whatever the mmap
threshold, and `free` never returns such pages. Allocating those chunks for good, before the fork,
was the largest single gain.

Returning memory costs page faults, so the launcher does it only when its estimate of the workers
exceeds 60% of the machine's memory. Full clusters, with `benchmarks/operations/launcher_memory.py`:

| Preset | Mode | Worker | Verifier | All nodes |
|---|---|---|---|---|
| `tiny` | ample | 21 MiB | 144 MiB | 12.3 GiB |
| `home` | 1 MiB thresholds, no `malloc_trim` | 48 MiB | 248 MiB | 26.2 GiB |
| `home` | scarce | 42 MiB | 254 MiB | 23.6 GiB |

`home` is therefore at the edge of 24 GiB, and the launcher and fork server are not in that figure.
A `home` worker's live data at the end of a step is about 25 MiB: the float32 replica (6.3), its
bfloat16 copy (3.2), saved activations (9 on average) and the gradient (6.3). Encoding the gradient
matrix by matrix would remove most of the last item.

## Memory with several steps in flight

With 480 workers and 4 steps in flight, `home` needed at least 54 GiB, or 109 MiB a worker, even when
`local.memory_limit_gib` made nodes return freed memory at once. `tiny` peaked at 14 GiB.
