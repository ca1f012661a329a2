# Stalls, disk space, settings, transfers and takeovers at real size

## Wrong answers

- **A false stall.** Any `Prepare` over 3 s of a first step was "not stored", although Muon was running. The verifier now reports
  whether its store, by itself, has exceeded 3 s plus its log at 25 MB/s.
- **The disk estimate** counted three snapshots, and a full chain of logs for each checkpoint, however short the run. It now counts only
  what the run can write. For seven steps of two end stages it is 57 GB, and the measured peak 28 GB. The rest is one more
  snapshot, an export and downloads for each stage, which can occur and did not.
- **`configure` reloaded every stage.** Settings of the optimizer, the storage and the coordinator now apply in place. Others restart the
  stage on its state in memory, and workers reconnect.

## Transfers

Backups and exports now share the snapshots' rate limit. Downloads of a large stage have their own, oldest first, while steps commit.
Each is 200 MB/s, which by calculation slows a saturated link of 10 Gbit/s by a fifth. A slower link is not protected.
`--transfer joins` and `--transfer backup` of the benchmark have completed only at a small size, so the slowdowns are unmeasured.

## Takeover

A load downloaded, read, replayed and hashed each log in sequence, into a second copy of the state. It now downloads ahead,
replays in place in one pass, and hashes once. A substitute owner also got a new backup, so its first commit waited for a second
copy of all files. It now keeps the backup. The gain of each change was not measured.

`benchmarks.real_size.failover` ran once for a first stage with 20 logs, 20.7 GB in all, with AdamW and 30 microbatches. All nodes shared four cores and one disk.
From the assignment, the download ended after 53.8 s, the load after 54.8 s, and the next commit after 74.6 s. The target of 30 s is missed.
The replay is hidden, and the download's 0.4 GB/s is the limit.

## Measurements

Four virtual cores, shared with the replayed nodes, on a machine with a load average of 8 to 39. One run each.

| | First stage | Middle stage, stopped after five steps |
|---|--:|--:|
| Steps, s | 39.7, 43.7, 32.8, 29.0, 17.3 | 88.4, 42.8, 55.7, 48.1 |
| CPU time, s a step | 76 | 74 to 140 |
| Of that, the event loop | 5.4 | 4.7 to 11.3 |
| Wall time of the sum; Muon; the rest of the optimizer; the store | 7.9; 11.8; 4.0; 3.8 | |
| Peak memory, GB | 30.9 (estimate: 31.0) | 27.2 |

These steps are **slower** than [the earlier ones](real-size-with-hash-audits.md). The element-wise part of the optimizer did not change, and took
twice as long for each parameter, so the machine probably explains much of it. Old and new code did not run alternately, so a regression is not excluded.
The first stage's load was also too light: its replayed workers failed some requests for an auditor's upload, which they now answer, and a mean of 21 contributed.

[A later entry](verifier-overlap.md#transfers-and-takeover) measures the transfers and the takeover.
