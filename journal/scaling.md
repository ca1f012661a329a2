# From 480 to 2,048 workers

The target is 3.3 times the goodput with 4 times the microbatches, so a step may take a fifth longer.
Every row is one run with seed 0.

## With audits and four steps in flight

`multi_machine.py --kernel-links --spread-workers 10`, with rates and devices 4 times slower than in the preset.
The 16 verifiers had 3 cores each, and the workers 10 machines with 8. Each run had no attackers, and measured
12 or 13 steps. They precede the commit quorum and the durable strikes, and were not repeated.

| Workers | Microbatches | Queue model | Step time | Goodput | Against 480 |
|--:|--:|--:|--:|--:|--:|
| 480 | 256 | 4.8 s | 5.3 s | 48 | |
| 2,048, two runs | 1,024 | 7.5 s | 10.7 and 12.1 s | 96 and 84 | 2.0 and 1.8 |

The target is missed. With 2,048 workers, the verifier's link sets a bound of 5.6 s.

## Slow first steps, with four in flight

The first attempt of 2,048 workers took 204 s, 153 of them in Reduce, with every processor idle. In five
seconds, the first stage had declared 33 workers late after about 1 s each, while their machines had a load of
32 on 8 cores. Each lost share went to three peers, and each of those sent a whole upload, in four open
attempts. Most workers sent about 14 uploads. One connection carried 38 MB, probably `int8` uploads on an
overestimated uplink.

Three changes were made together: only an attempt's first lost shares are split, a worker gets at least the
time of an upload before it is replaced, and the codec assumes at most 3 times the typical uplink. The
second run also had a ramp of 3 steps.

| | First attempt | Its Reduce | Late workers | Later steps |
|---|--:|--:|--:|--:|
| Before | 204 s | 153 s | 234 in 24 steps | 10.7 s |
| After | 59 s | 26 s | 13 in 18 steps | 10.3 to 12.6 s |

The first four attempts still take 59 to 70 s, against about 40 s later. They open together, while a quarter
of the workers still download. Later steps stay far above the queue model's 7.5 s. The verifier's link is
the bound, and nothing orders its traffic: audits and deltas compete with hand-offs there. The first
stage's verifier also retransmitted 2.5% of its segments. A priority queue for that link is the next thing to try.

The runs below had one step in flight, and no audits.

## Real links

The 24 machines of [real-links.md](real-links.md), at `7c7b285`. The round trips are those of the preset.
The network limits the verifiers to 97.7 Mbit/s, or to 391 in the last row.

```sh
python benchmarks/goodput/multi_machine.py --machines HOSTS --index I --secret TEXT --new --run-dir DIR \
    --kernel-links --spread-workers 8 --stop-with-coordinator --steps 8 --warmup-steps 3 \
    --set local.workers_per_stage=128 --set training.microbatch_count=1024 \
    --set local.rate_scale=0.009765625 --set local.memory_limit_gib=1000 --set data.validation_fraction=0
```

| Workers | Rates | Queue model | Step | Flow | Reduce | Prepare | Goodput | Launch to first step |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 480 | 1/4 | 7.5 s | 8.1 s | 4.6 s | 2.8 s | 0.8 s | 31.6 | 116 s |
| 2,048 | 1/4 | 9.0 s | 13.4 s | 6.8 s | 2.8 s | 3.5 s | 75.6 | 121 s |
| 2,048 | The preset's | | 7.8 s | 5.5 s | 1.7 s | 0.3 s | 117.4 | 69 s |

- Prepare accounts for half of the increase. It waits for the copy of the update on the backup verifier,
  which shares the verifier's link with about 73 deltas in place of 17. Sending the copy first, or a faster
  verifier link, is the next thing to try.
- The flow accounts for the other half, and its cause is not established. In the second row, one verifier's
  machine lost 33% of its processor time to its host. The third row has a flow of 5.5 s at 4 times the rates,
  so something other than the workers' links limits it near that value. The machines' network runs
  through tunnels that use their own cores.
- The first steps of 2,048 workers are slow on real links. The second step took 43 s in the second row, and
  the second and third took 35 and 30 s in the third. Over these two runs, verifiers gave up on a late worker 206
  and 1,002 times. The probable cause is that the first estimates come from one link sample, taken while
  all workers start. No attempt was refused, and no worker was evicted.
- The launch includes the creation of about 250 network namespaces on each worker machine.

1,024 workers and a second seed were not run on real links.

## One machine

2,048 workers with the `home` model would need about 115 GB. These runs have a quarter of its weights and
hand-offs, 1/16 of its rates and 4 times its delays, which stands for links 4 times slower. The code is
release 0.2.0. Other work ran on the same 32 cores, at a higher priority.

```sh
python benchmarks/goodput/goodput.py --preset home --workers-per-stage 128 --steps 9 --warmup-steps 3 \
    --set training.microbatch_count=1024 --set model.hidden_size=128 --set model.intermediate_size=344 \
    --set model.sequence_length=16 --set local.rate_scale=0.00244140625 --set local.delay_scale=0.4 \
    --set local.memory_limit_gib=55 --set data.validation_fraction=0
```

| Workers | Step | Flow | Reduce | Prepare | Goodput | Launch to first step | Core-seconds of the run |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 480 | 8.9 s | 5.7 s | 2.3 s | 0.8 s | 28.6 | 119 s | 732 |
| 1,024 | 9.6 s | 5.7 s | 2.4 s | 1.4 s | 52.7 | 105 s | 1,172 |
| 2,048 | 14.3 s | 9.6 s | 2.1 s | 2.5 s | 73.0 | 133 s | 3,672 |

Up to 1,024 workers only Prepare grows. With 2,048 the load average reached 160, so the flow probably
waited for processors. With `rate_scale=0.009765625` and `delay_scale=0.1`, which stands for the preset's
links, the first step of 2,048 workers began after 53 s, and the machine's used memory rose by 49 GiB.
