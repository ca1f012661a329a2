# A worker on its owner's terms

| Problem | Choice | Rejected without building it |
|---|---|---|
| A pause must free the GPU | A worker that may pause computes in a child process. Its parent imports no PyTorch. | `empty_cache` keeps the CUDA context. `exec` ends the console's command on Windows. |
| Detecting a game | NVML's utilization of each process. On an H200 it reported another process's 35 to 71%. The thresholds are guesses, and no game has tested them. | The whole GPU's utilization includes the worker's. |
| Ctrl-S blocked the event loop | A thread writes, and drops the oldest output. SIGHUP drains, because a closed window should leave no hidden load. | Non-blocking descriptors are shared with the shell. |
| A lost NAT mapping lasted until the 30 s timeout | After 2 s of silence, the worker sends `Hello` on a new connection, and moves if only that one answers. In virtual time it returns within 4 s. | Leaving at each silence discards work whenever a verifier is busy. |
| The query for a new owner had a fixed timeout | Timeouts follow the measured handshake. | |
| Each CPU worker took a quarter of the free memory at its start for cached weights | It measures at each use, and leaves a quarter of the machine or cgroup available. Tested with mocked memory only. | Any fixed fraction fails with enough workers. |

Wine 8 runs `--check` with a `bcryptprimitives.dll` that forwards `ProcessPrng`, without `_wmi.pyd`, and with `KMP_AFFINITY=disabled`.
