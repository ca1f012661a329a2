# Prepared weights within a GPU's memory

Passes read quantized weights, of 2 bytes a parameter on a GPU and 4 on a CPU. Deltas apply to the float32 replica. Up to
five versions are in use, and release 0.5.0 required 8.0 GB for a middle stage of the 7B model. All figures here are calculated.

| Option | GPU memory | Why not |
|---|--:|---|
| The newest replica, every version prepared, two partial sums | 8.9 GB before any pass | It excludes 8 GB cards |
| The oldest replica with the deltas, two prepared versions, two sums, one rebuilt replica | 8.7 GB | Built first. It also excludes them |
| Rebuild and prepare one matrix at a time | Up to 1.6 GB less | Deltas would have to apply to ranges |
| **The second, with one prepared version** | 7.9 GB | |

The prepared versions and the newest replica form one cache, whose limit is the measured spare memory plus that of any unused partial sum.
With 5 GB to spare, each version is prepared once. At the minimum, one version fits while two sums are on the device, and three while one is.
The cost of those rebuilds on a small GPU is unmeasured. The emulated device is charged one pass for each preparation, but has ample memory.

Every request loads its weights from this cache, at any stage size. Before, a small stage kept them in the attempt, so only a
large one failed a request whose replica had expired, and no small test could show it.
