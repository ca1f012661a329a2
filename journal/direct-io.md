# Large files bypass the page cache

## Problem

A standby downloaded a 7B stage at [0.4 GB/s](large-state-beside-steps.md#takeover), and we blamed TLS. A throwaway script then wrote a file at
the same rate. In this virtual machine, the first access to a page costs 2 s for each GB, because the guest returns free pages to its host.
The page cache takes a new page for every byte, and a verifier writes 1.2 GB of logs in each step, which it rarely reads.

## Options

1 GiB with a final `fsync`, on ext4 and a virtual disk. Each cell has one or two runs, on a busy machine.

| Option | GB/s | CPU time, s/GB |
|---|--:|--:|
| Write through the page cache | 0.39, 0.40 | 2.3, 2.4 |
| That with `fsync` and `POSIX_FADV_DONTNEED` after each 8; 32; 128 MiB | 0.85; 1.27; 0.49 | 0.56; 0.56; 0.92 |
| **`O_DIRECT`** in calls of 8 MiB | 4.15, 3.08, and once 0.69 | 0.02 |
| Read from the device through the page cache | 1.6, 1.8 | 0.4, 0.5 |
| **Read with `O_DIRECT`** | 5.3, 7.4 | 0.01 |

Real hardware has cheaper page faults, so it gains less. Frames are not aligned, so each block is first copied to an aligned buffer, which the table omits.
The last block of a file, and all of a file system that refuses the flag, use the page cache.

Direct reads have no read-ahead, so a check of a blob reads its next chunk while it hashes one.
A load also read each downloaded file back and hashed it again. The download now feeds the replay. That gain was not measured by itself.
