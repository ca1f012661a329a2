# Fault results of release 0.4.0

These figures do not describe later releases. Counts of attempts are [too low](attempts-to-evict-was-too-low.md) by up to the depth.

Run each with `python -m benchmarks.faults.NAME`. All have 4 steps in flight, and all except `recovery` and
`soak` have attackers, the default compression, the history checker and the audit. None has 16 × 30 workers.
Times are from 8-core virtual machines unless stated; speeds vary up to 2×.

`matrix` injects each fault in each of a step's four phases, into 3 stages of 10 live workers with one
attacker each. All 56 scenarios pass, and no attacker sends corrupt results in over 8 attempts. Three ran at once, at a load average of 19 to 46.

| Longest time between commits, s | Restart | Kill | Pause | Partition | Inbound blocked | Outbound blocked | Erased disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Worker | 0.7 | 0.9 | 0.8 | 0.7 | 0.9 | 0.7 | 0.6 |
| Verifier | 1.9 | 4.4 | 5.2 | 4.6 | 4.6 | 4.4 | 2.0 |
| The only coordinator, out for 6 s unless restarted | 1.3 | 7.0 | 6.2 | 7.4 | 6.3 | 6.6 | 1.2 |
| Leader of three, with etcd | 1.1 | 3.0 | 3.1 | 3.1 | 3.5 | 3.0 | 0.8 |
| Standby | 0.5 | 0.5 | 0.3 | 0.4 | 0.4 | 0.6 | 0.4 |
| etcd member | 1.5 | 2.4 | 2.1 | 1.2 | 1.2 | 1.2 | 3.9 |

`real_machines` ran both configurations below at once, twice, with 4 stages on five 2-core machines. In total, each had
seven power losses on all machines, one on a single machine, two lost disks and three one-way partitions. There was no violation.

| | One coordinator, 18 workers a stage, round trips of 60 to 450 ms | Three coordinators, etcd, 10 workers a stage, 18 rollbacks |
|---|--:|--:|
| Commits | 282 | 847 |
| Attackers evicted, and most attempts | 35, 13; one more began as the run ended | 10, 15 |
| Of 11 recoveries, those with an active attacker | 9 | 1 |
| Longest stall, s: power loss on all machines, with the restart | 37 | 27 |
| One machine's power or disk lost | 13 | 5 |
| A verifier's outgoing packets lost | 17 | 8 |

| Benchmark | Run | Result |
|---|---|---|
| `random_faults --stages 3` | 169 overlapping faults in four runs, with `--operator` or `audit_fraction = 0` | No violation |
| `recovery --stages 4 --workers-per-stage 10 --microbatches 64 --churn-steps 400` | One worker killed each step | A step's p99 latency is 1.33 times the median. |
| `soak` | 3 stages of 4 workers for 10,000 steps, with 524 kills and 106 pauses | No refusal or eviction. The three verifiers grew from 965 to 975 MiB, and each ledger by 4 KB a step. |
