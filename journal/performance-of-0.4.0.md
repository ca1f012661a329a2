# Performance and fault measurements of release 0.4.0

These figures are of release 0.4.0. They precede the [second auditor](second-routine-auditor.md), the
[larger challenge](upload-sets-its-own-tolerance.md), the [doubled audit downloads](sparse-hand-off-errors.md), the
[new deadlines](worker-extends-its-deadline.md) and the [elections that count machines](copies-on-one-machine.md).
All include verification, audits, TLS and durable commits under that release's defaults. The machines were virtual,
with AMD EPYC (Zen 5) processors, and other tenants changed a result by a few percent.

## `home`

The `home` preset is a scale model of the 7B run, with 16 stages of 30 workers. Its tensors and weights have
1/256 of the real size. Emulated links and 15 TFLOP/s devices are scaled so that 1 s stands for 10 s.

These runs had 48 attackers, on 16 machines with 8 cores and one stage each. No honest worker was evicted.

```
python benchmarks/goodput/multi_machine.py --machines HOSTS --index I --secret TEXT --new \
    --run-dir DIR --attack mixed,count=48 --steps 1000 --warmup-steps 200
```

### A run of 1,000 steps

One run with seed 0 committed all 256,000 microbatches, and evicted every attacker by step 5.
[Training](../docs/training.md#validation-loss) has its loss.

| After the ramp of 200 steps | Result | Target |
|---|--:|---|
| Step time | 1.64 s | 1.2 s: **missed** |
| Goodput | 156 | |
| From opening to commit: median and p99 | 6.4 and 8.0 s | |
| Honest workers with gradients within 8 steps | 73% | 60% |
| Honest workers with credited work within 8 steps | 99.7% | 90% |

The ramp starts with one step in flight, at 3.4 s a step. Including it, the goodput is 142.

### Against earlier versions

The seed draws the links. For each seed, the three versions ran in turn on the same machines. Short runs skip
the ramp (`--set training.overlap_ramp_steps=0 --steps 52 --warmup-steps 20`). They are about 5% faster than the
long one, because results compress best early in training. [The journal](baseline.md) defines the
baseline, and has the older versions' commands.

| Seed | Goodput | Release 0.3.0 | Ratio | Baseline | Ratio |
|--:|--:|--:|--:|--:|--:|
| 0 | 165 | 90 | 1.83 | 50 | 3.29 |
| 1 | 169 | 83 | 2.05 | 52 | 3.24 |
| 2 | 179 | 97 | 1.85 | 55 | 3.24 |

The target of 2.2 times release 0.3.0 is **missed**. That release audits no upload, and charges no time for computation.

### Other links, and the roofline

`python benchmarks/goodput/roofline.py` computes two limits. The *bound* is the throughput of the
slowest stage's links, with the smallest uploads and any number of steps in flight. The *queue model* runs
the scheduler with verifiers that take no time. Each step time is from one short run.

| Links | Bound | Queue model | Step time |
|---|--:|--:|--:|
| Seed 0 | 1.03 s | 1.39 s | 1.55 s |
| Seed 1 | 0.86 s | 1.27 s | 1.51 s |
| Seed 2 | 0.73 s | 1.23 s | 1.43 s |
| 40% fibre and 60% DSL: `--hook mixed_links:use_mixed_link` | 0.38 s | 1.56 s | 1.87 s |
| Wider: `local.uplink_sigma=1.3`, `local.downlink_sigma=0.9`, seed 7 | 0.62 s | 1.69 s | 1.52 s |
| `local.verifier_mbit=1000`, 28 steps | 3.69 s | 4.54 s | 4.56 s |

Latency limits a step. A fifth step in flight or smaller uploads shorten it, but
[raise the loss](overlapped-steps.md). At 1 Gbit/s the limit is the verifier's link, where audits add
half to the outgoing hand-offs.

With the wider links, one attacker remained. Its download of the weights takes about as long as that run.

### Failures

Two runs of 90 steps added `--lifetime 600 --attack slow,count=12 --attack withhold,count=12`, so that
about one worker restarted in each step. Their goodput was 146 and 144, or 89% and 87% of seed 0 above, against a
target of 85%. The p99 time from opening to commit was 1.33 and 1.39 times the median, against a limit of 1.5.

### Cost of audits

Fewer audits lower the goodput of `home`: to 128 at `verification.audit_fraction = 0.25`, and to 111 at 0, with
seed 0. Idle volunteers do most audits, while an upload that is not fully audited needs the verifier's checksum.

## `tiny`

The `tiny` preset has hidden size 64 and float32 tensors on loopback, so processors limit it. Each pass runs
twice, and the weight gradient nearly three times. The peer verifies and stores nothing. The table has the median
and range of three alternating runs on 8 cores.

```
OMP_NUM_THREADS=1 python benchmarks/goodput/step_cost.py --warmup-steps 6 --steps 24 \
    --set local.workers_per_stage=2 --set training.overlap_ramp_steps=0
```

| System | Microbatches a second |
|---|--:|
| stagewise, two workers a stage | 196 (190 to 224) |
| `torch.distributed.pipelining`, 1F1B, 1 microbatch a call | 89 (84 to 93) |
| The same, 8 a call | 290 (289 to 308) |

The ratios are 2.2 and 0.67, so the target of twice the peer is **missed** if the peer batches its calls. The first
ratio was [lower with a core for each stage](step-cpu-time.md#tiny).

## One 7B verifier

`python -m benchmarks.real_size --steps 14` runs the last stage's verifier over loopback TLS, with 30 replayed
workers that all upload. One run, on 16 cores of a busy machine with OpenSSL 3.0:

| | Result | Target |
|---|--:|---|
| Median step | 21.6 s | 10 s: **missed** |
| Of that: the sum of the uploads, Muon, and storing the log twice | 2.4, 9.0 and 7.0 s | |
| CPU time of the event loop, mostly for TLS | 10.4 s | |
| Slowest of a snapshot's first five steps, over the median | 1.06 | 1.2 |
| Peak memory | 30.9 GB | 32 GB |
| `init`'s estimate of it | 28.7 GB | Within 20% |

## Projection to 7B

The **projected** step takes 22 s, so 50,000 steps take 13 days. That assumes GPU workers, CPU verifiers with
10 Gbit/s, and links like those of `home`.

Ten times the `home` step is 16.4 s. Real-size verifiers add 21 s of latency: the three parts above, and 2.4 s
of checks along the 16 stages. With four steps in flight, each pays a quarter of that. No step is shorter
than the verifier's median. The projection omits [TCP's slow start](real-links.md#one-hand-off-at-real-size),
packet loss and real GPU times.

A volunteer with a mean share is projected to receive 71 MB of hand-offs and a delta of 27 MB in a step, and
to send about 50 MB of hand-offs and a weight gradient of 28 to 108 MB. Each microbatch that it audits adds 4.5 MB
of downloads. Joining takes a download of 1.6 GB.

## Faults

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
