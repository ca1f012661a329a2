# The baseline commit

Speed is measured against `d517118260190e919bd1949188cd53f6c99cd081`, an early version that trains
end to end with verification, TLS and durable commits. It already compresses, and already selects
workers by uplink, so it is not a naive design.

The table below is from one machine. Goodput is in committed microbatches a second: the median and range of three runs, alternating the
two commits. Each row has its own measurement of the baseline. The machine has 32 virtual cores of
an AMD EPYC (family 25: AVX2, no AVX-512), and ran nothing else. Python 3.11, PyTorch 2.13.0.

| Run | Later commit | Baseline's goodput | Later goodput | Ratio |
|---|---|---|---|---|
| `tiny`, 16 x 1, 16 cores | `62a0b06` | 279 (257 to 295) | 381 (360 to 383) | 1.37 |
| | `07a7d9d` | 271 (211 to 289) | 512 (485 to 531) | 1.89 |
| `tiny`, 16 x 30, 16 cores | `62a0b06` | 158 (148 to 159) | 198 (191 to 205) | 1.26 |
| | `07a7d9d` | 164 (157 to 166) | 219 (212 to 302) | 1.33 |
| `home`, 16 x 30, 48 attackers, 32 cores | `3999ad1`, 10 steps | 41.7 (39.4 to 42.2) | 52.5 (49.8 to 57.2) | 1.26 |
| | `07a7d9d`, 22 steps | 38.0 (37.8 to 39.5) | 62.1 (59.4 to 63.1) | 1.63 |

The physical host is shared. In the `07a7d9d` comparison, the virtual cores waited for it for 6 to
12% of their CPU time. Two ranges are wide, so the runs do not establish that `tiny` at 16 x 30
gained between the two later commits by any particular amount.

## `home` on 16 machines

This is the comparison that the target means, because both commits are bound by the links: no machine
was busy for more than 20% of a run, its start included. The machines have 8 cores. The order was current,
baseline, for each seed in turn.

| Seed | Commit | Goodput | Median step | Flow | Reduce | Prepare | Workers in a commit | Attackers evicted |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 0 | Baseline | 50.2 | 5.09 s | 2.81 s | 2.10 s | 0.16 s | 58% | 32 |
| | `7c7b285` | 98.4 | 2.61 s | 1.66 s | 0.65 s | 0.29 s | 52% | 48 |
| 1 | Baseline | 52.9 | 4.83 s | 2.76 s | 1.88 s | 0.16 s | 59% | 35 |
| | `7c7b285` | 98.0 | 2.64 s | 1.64 s | 0.70 s | 0.28 s | 51% | 48 |
| 2 | Baseline | 57.2 | 4.46 s | 2.66 s | 1.62 s | 0.15 s | 59% | 27 |
| | `7c7b285` | 109.5 | 2.34 s | 1.65 s | 0.42 s | 0.27 s | 52% | 48 |

The ratio is 1.91 (1.85 to 1.96). Each commit has its own defaults, so a part of it comes from using fewer
workers. No honest worker was evicted.

The roofline's bound is 1.25, 0.96 and 0.93 s for these seeds, which permits ratios of 4.1 to 5.0. The
queue model, at 2.14, 2.25 and 2.01 s, permits 2.1 to 2.4. A ratio of 10 needs a step of 0.5 s.

These scripts are those of `1b2c2ed`, which run both that release and the baseline:

```sh
options="--machines HOSTS --index I --secret TEXT --new --run-dir DIR --stop-with-coordinator --steps 20
    --warmup-steps 9 --attack mixed,count=48 --set data.validation_fraction=0 --set training.seed=S"
python benchmarks/multi_machine.py $options
PYTHONPATH=BASELINE_CHECKOUT/src python benchmarks/baseline_multi_machine.py $options
```

## Release 0.4.0

[The table of release 0.4.0](performance-of-0.4.0.md#against-earlier-versions) has the comparison, of `89edf4f`. Both older commits
got `--set model.vocabulary_size=2000`, to match the preset. `1b2c2ed` ran 24 steps with 12 of warm-up, and the
baseline 17 with 9. So few steps make their means noisy: the ratio of 2.05 comes from slow steps of the
older run, and is 1.80 by the median steps. The baseline evicted 32, 34 and 27 attackers, and the others all 48.

Five small fixes followed that commit. After four of them, at `417b70f`, seeds 0 and 1 gave 165 and 167.

Before the commit quorum, the durable strikes and the weighted uploads, single pairs gave:

| Links | Goodput | `1b2c2ed` | Ratio |
|---|--:|--:|--:|
| Seeds 0, 1 and 2 | 169, 163, 178 | 94, 95, 96 | 1.79, 1.73, 1.86 |
| Fibre and DSL | 137 | 66 | 2.08 |
| Wider | 177 | 89 | 1.99 |
| 1 Gbit/s verifiers | 55 | 41 | 1.34 |

That code had a goodput of 159 over 1,000 steps, and 138 at `audit_fraction = 0`. The latter is now 111, with
1.4 s in Prepare; the cause is not established. A verifier's death during Prepare stopped commits for 7.6 s, and
cost the time of 8 commits.

## `home` on one machine

On one machine `home` is bound by the CPU, so its rows understate any gain on the links. The
baseline's workers compute in float32. The later ones use bfloat16, which this processor has to
emulate.

| | Baseline, 10 steps | `3999ad1`, 10 steps | Baseline, 22 steps | `07a7d9d`, 22 steps |
|---|---|---|---|---|
| Median step, seconds | 6.1 (6.0 to 6.4) | 5.0 (4.3 to 5.1) | 6.7 (6.6 to 6.8) | 4.3 (4.0 to 4.3) |
| Attackers evicted, of 48 | 30 or 31 | 47 | 32 | 48 |
| Largest `attempts_to_evict` of an evicted attacker | | | 11 to 15 | 9 or 10 |
| Honest workers evicted | 0 | 0 | 0 | 0 |
| Refused attempts | | | 2 | 1 or 2 |
| Peak memory, GiB | | | 33.9 to 34.3 | 27.4 to 27.7 |

Empty cells were not recorded. At `07a7d9d`, the slowest eviction in all three runs is that of
`scale,target=weight_gradient` at the last stage. Peak memory is `MemTotal - MemAvailable`, sampled
once a second, on a machine with 126 GiB and without `local.memory_limit_gib`.

## Commands for one machine

The baseline has no `benchmarks/goodput/goodput.py`. Run the current script in a checkout of each commit,
after one short run that fills the kernel cache:

```sh
export OMP_NUM_THREADS=1 PYTHONPATH=$PWD/src
goodput="python CURRENT_CHECKOUT/benchmarks/goodput/goodput.py --set data.validation_fraction=0"
taskset -c 0-15 $goodput --preset tiny --workers-per-stage 1 --steps 18 --warmup-steps 3
taskset -c 0-15 $goodput --preset tiny --workers-per-stage 30 --steps 10 --warmup-steps 3
$goodput --preset home --attack mixed,count=48 --steps 22 --warmup-steps 4
```
