# Workers mishandled memory shortages

An independent model reviewer showed the first three on real processes, and found the others by reading.

| Symptom | Cause | Fix |
|---|---|---|
| A shortage of one second stalled the run for over a minute | Each decrease of the share lasted 1,000 attempts | It lasts 4. If the increase fails again, the interval grows up to 1,000, except while no step commits |
| A failed allocation ended the worker with the remedy for a faulty device | The errors of oneDNN, cuBLAS and `mmap` were not recognized | They are, and a failed self-test is repeated once |
| Under a container's or a process's limit, the worker died without the remedy. After a move, its own caches counted as occupied | The check read the machine's available memory | It reads the process's usable memory, less what the program held before its first stage |
| Memory that other programs took later went unnoticed until an allocation failed, which Linux rarely lets happen | One check, at the start | The share limit follows a measurement every 5 s |
| A GPU worker needed more system memory than stated | PyTorch rounds pinned buffers up to a power of two, and offloaded sums were not counted | The estimate has five such buffers: 10.7 GB at 7B. It is calculated, not measured |
| A change of the upload codec made every worker download its weights again | Any change of `compression` created a new engine | Each request names its codec, so the engine stays |

A short fixed interval was rejected: under a permanent limit, each increase ends in a task error and a backoff.

**Tests.** `test_health.py`, `test_device.py` and `test_node.py` in `tests/worker/`.

**Cost.** A measurement of the memory every 5 s, and a higher requirement for GPU workers. Under a permanent limit, each try at a larger share causes a task error. It was not measured.
