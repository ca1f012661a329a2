# Targets, misses and earlier figures from the manual

A model tester, reading the manual as a first-time operator, found that its pages on performance had become progress reports.
They now keep the latest measurement of each quantity, with its version. This entry has what they no longer say. No benchmark was run for it.
Times of `home` are in seconds of the 7B run. [Release 0.4.0](performance-of-0.4.0.md) has its own entry, with trials of the variants of `home`.

The tester also found that the projected duration depends on `local.uplink_sigma = 0.9`, which the README did not say. `stagewise plan --preset 7b` gives
14.1 s and 8.33 days, and with `--set local.uplink_sigma=0`, 24.8 s and 14.5 days. The README now has both.
And the estimate of what a 7B verifier receives, 4.3 GB a step, is below the measured 5.0 to 5.6 GB. The manual now says so. The cause of that difference was not traced.

## Targets

| Quantity | Target | Result | Details |
|---|---|---|---|
| A step of `home` | 10 s, and 4.5 times the goodput of 0.5.0 | Both missed, because of the audits and of uploads that are precise enough for the loss. 14.5 to 22.2 s with ten auditors | [Where the time goes](where-the-time-goes.md), [the price of each bit](pooled-uplinks.md) |
| A step while the links change | 1.2 times the quiet one | One of three runs took under 1.2 times the best quiet step | [Changing links](changing-links.md) |
| A verifier's sent bytes | 40% of 0.5.0's | 34% with four auditors | [Below](#traffic) |
| A failover | Three lost step times | A fault just before a commit can miss it. In 0.6.0, every fault with 480 workers did | [Overlapped failover](overlapped-failover.md) |
| Goodput with restarts, or with a tenth that delays or withholds uploads | 90% | 99%, 89% and 93% in virtual time, with four auditors | [Shared uploads](shared-uploads.md) |
| `tiny` | Twice the throughput of `torch.distributed.pipelining` | Missed | [Below](#tiny) |
| A 7B verifier's peak memory | 32 GB | 27.6 and 29.4 GB, and by calculation up to 1.8 GB more by step 60 | [The interpreter lock](interpreter-lock.md) |
| Its step on 16 cores | 7 s with AVX-512, or 10 s with AVX2 | No run has reached either, and none had 16 idle cores with AVX-512 | The same |
| Its step beside a large transfer | At most 20% longer | The median step met it, and the slowest was 25 to 80% longer | [Verifier overlap](verifier-overlap.md) |
| Its standby resumes | Within 30 s | It had replayed after 27 s, and committed after 34 s | The same |
| A step, ten step times after a verifier became slow | 1.2 times the quiet one | 1.00, 1.07 and 1.23 times | [Slow verifier](slow-verifier.md#results) |
| Goodput with 2,048 workers | Three times that of 480 | About three times | [At 2,048 workers](where-the-time-goes.md#at-2048-workers) |
| A GPU worker's processor time in a step | 1 s | 1.6 to 2.2 s with four auditors | [First GPU run](first-gpu-run.md) |
| The exact arithmetic's validation loss against float32 | Within 0.3% | Means of −0.22% and +0.11%; one seed had +0.41% | [Exact arithmetic](exact-arithmetic.md) |

The manual's other runs are described in the entries on [packet loss](striping.md), [the whole 7B model](whole-7b-model.md),
[real workers at that size](real-workers-at-7b.md) and [the fault matrix](fault-checks-with-hash-audits.md).

## `home` in releases 0.5.0 and 0.6.0

Release 0.6.0 had four auditors. Its runs here used `benchmarks.goodput.timeline` at a sixteenth of the speed, because faster runs wait for the processors.

| On 32 AMD EPYC cores | Step time, s | A quarter of the median attempt, s |
|---|--:|--:|
| 0.5.0: three runs of seed 0, at a quarter speed | 43.1, 55.4, 43.9 | |
| 0.6.0: seed 0 | 11.6 | 11.5 |
| 0.6.0: seed 1 | 12.8 | 11.3 |
| 0.6.0: seed 2 | 10.5 | 10.9 |

On seed 0, that is 3.8 times the goodput of 0.5.0's median, whose runs did not alternate with these. Each run has nine timed steps,
and commits come in bursts, so the last column is steadier. Each evicted all 48 attackers and no honest worker. The optimizer took under 1.5 s.
[Two further runs](pooled-uplinks.md#real-runs) did not finish.

On 16 machines, 0.6.0 took 12.2 s while quiet and 22.6 s with changing links, in one run each of seed 0. With ten auditors, later code took 14.5 to 22.2 s and 15.7 to 21.8 s on other seeds.

In virtual time, 0.6.0 took 12.2 s without audits and with all 480 workers (`--set verification.audit_fraction=0 --evicted-fraction 0`, 8 timed steps), which is 96% of the goodput with audits.
So four auditors cost no goodput, because they also [send parts of the uploads](shared-uploads.md). Ten [do](cost-of-ten-auditors.md).
With one restart in each step, the longest of 16 attempts took 1.08 times the mean.
A model with [narrow stage boundaries](narrow-boundaries.md) is not supported: with audits, it gains little on 15 TFLOP/s devices.

At full speed, on 16 machines with 8 cores, `multi_machine.py` takes `--steps 1000 --warmup-steps 200`, or `--set training.overlap_ramp_steps=0 --steps 52 --warmup-steps 20` for a short run.
Neither has been measured on today's code.

### Traffic

This is from `summary.json`, with four stages (`--set model.stage_count=4 --set model.layer_count=8`) and no attackers.
The second row had four auditors and uploads of 1.25 bits. A worker sends more with the default 2.25.

| MB a step, at the preset's size | A verifier sends | A worker sends | A worker receives |
|---|--:|--:|--:|
| The protocol of 0.5.0 | 64.7 | 0.31 | 1.94 |
| Hash audits | 22.0 (34%) | 0.22 | 0.56 |

### Faults with 480 workers

One run of 0.6.0, whose failover waited for all audits and for the whole state, on 23 machines with 76 cores. A step took 11.7 s between the faults.
[Another entry](overloaded-verifiers.md#on-several-machines) has the commands.

| Fault | Attackers that start with it | Time without a commit, s | Lost step times |
|---|--:|--:|--:|
| A verifier is killed | 0 | 50 | 3.3 |
| The leader is killed, and restarts | 4 | 50 | 4.0 |
| A verifier's machine is partitioned, and its stage later moves back | 4 | 50 | 5.5 |
| A verifier's machine loses power, and its stage later moves back | 4 | 68 | 6.6 |
| A verifier's machine is destroyed | 4 | 66 | 6.1 |
| None | 4 | 35 | 0.9 to 2.9 |

## `tiny`

The manual's 299 to 364 microbatches a second were measured before the last changes to the verifier of 0.6.0. That release's final code ran only on cores that other jobs saturated,
where it was [about 12% slower than 0.5.0](control-process-cost.md#tiny-on-the-final-code).

## CPU kernels against float32

The ratios compare the time of 0.6.0's passes with that of the float32 kernels of 0.5.0, on a shared Zen 5 machine. They are medians of alternating rounds of
`python benchmarks/kernels/executor_cpu.py --preset PRESET --baseline SOURCES`.

| Preset, threads | Instructions | Ratio: first, middle, last stage | The same in batches of 8 |
|---|---|---|---|
| `tiny`, 1 | AVX-512 VNNI | 1.01, 1.06, 1.17 | 1.04, 1.00, 1.13 |
| | AVX2 | 1.02, 1.08, 1.21 | 1.10, 1.05, 1.12 |
| `home`, 1 | AVX-512 VNNI | 0.66, 0.64, 0.65 | 0.68, 0.69, 0.71 |
| | AVX2 | 0.69, 0.73, 0.74 | 0.76, 0.74, 0.81 |
| `7b`, 4 | AVX-512 VNNI | 0.29, 0.30, 0.30 | |
| | AVX2 | 0.27, 0.30, 0.38 | |

The ratios exclude the preparation, which happens once a step. With it, 8 `tiny` microbatches take 1.1 to 1.3 times
as long as in 0.5.0, and a single one 1.4 to 2.0 times. At `7b`, 0.5.0 uses MKL for some or all products,
so expect a smaller gain on Intel. AVX2 is the same processor with both versions restricted to it.

## Loaded machines and missing runs

- During the fault matrix, other jobs loaded the machine's 32 cores to an average of 82 to 199.
- The benchmarks `real_machines`, `random_faults`, `recovery` and `soak` in `benchmarks/faults` have no current results.
- The [runs with relays](relays.md#real-processes) that took 30 to 40 s a step had an overloaded machine, and many late workers. Two of the three were stopped after 8 steps.
