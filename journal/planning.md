# `stagewise plan`

**Problem.** An operator could not tell how long a run would take or what it would cost. The roofline knew, but it was a script for one preset.
`init` had a second traffic model, which counted every upload at its largest size: a verifier received 6.2 GB a step there, and 3.6 GB in the roofline.

## Decisions

- **One model.** The roofline moved into the package, and the script, `plan` and `init` call it.
- **Estimated sizes, not the codecs'.** Importing the codecs took 23 s with a cold kernel cache and about 4 s with a warm one. `plan` takes 0.5 s.
  The estimates are within 0.2% for hand-offs and deltas, 1.2% for `int1.25` and 6% for `int0.5`. That left the prediction for `home` unchanged.
- **The optimizer became a limit of its own,** since a stage's updates are sequential.
- **The defaults are measurements, not targets.** The first version took the virtual-time benchmark's 3 s for the optimizer, and had no limit on a process.
  It matched `home`, and promised 10.6 s and 6 days for `7b`. But a real-size verifier had just measured 34 s a step, at about 0.3 GB/s. A scale model cannot show that,
  because it shrinks the bytes and not the processor. With both measured rates, `7b` gets 34 s and 20 days, and `home` 10.4 s. That 34 s is an input, not a confirmation.
- **The median of five draws of the links,** because an operator knows only their distribution.
- The verifiers' link counts both directions, relays, and stages that share a verifier. No constant was fitted to the runs below.

## Against real processes

Seconds of the 7B run, one run each. The small runs are 12 timed steps on two AMD EPYC cores, without attackers, slowed by a factor F of 4 to 12:

```
python benchmarks/goodput/goodput.py --preset home --steps 17 --warmup-steps 5 \
    --set model.stage_count=3 --set model.layer_count=6 --set local.workers_per_stage=12 \
    --set training.microbatch_count=96 --set training.overlap_ramp_steps=0 \
    --set local.rate_scale=0.0390625/F --set local.worker_gflops=36.6/F --set local.delay_scale=0.1*F
```

`stagewise plan --preset home --hostile-fraction 0` takes the same settings.

| Run | Measured | Plan | Error | Limit that it names |
|---|--:|--:|--:|---|
| All of `home`, 48 attackers, `065fa107`, cores 92% busy | 11.3 | 10.4 | -8% | Uplinks |
| The same at `de3dc9b6`, cores 55% busy | 9.36 | 10.4 | +11% | Uplinks |
| Small, at `3362ffd1` like the next four | 10.4 | 10.5 | +1% | Uplinks |
| `local.uplink_median_mbit=15` | 33.1 | 34.8 | +5% | Uplinks |
| A quarter of `local.worker_gflops` | 25.6 | 22.0 | -14% | Devices |
| `local.verifier_mbit=500` | 48.2 | 47.1 | -2% | Verifiers' links |
| That with two relays a stage. The run and this plan precede relayed deltas. | 42.5 | 29.8 | **-30%** | Verifiers' links |
| `local.verifier_mbit=1000` and two relays, with relayed deltas, 10 timed steps | 19.9 | 12.5 | **-37%** | Verifiers' links |

**Both runs with relays miss the target of 20%.** The first shared its cores with other work, and a timeout ended it after 13 steps, of which 8 were timed.
Nine of its twelve intervals took 31 to 37 s, and three 56 to 59 s. The second used 687 core-seconds, and had about 540 in the time of its steps, so the processors
probably limited it. Neither was repeated more slowly, so an error of the model is not excluded. The second's traffic agrees: a relay sent 4.6 MB a step, against 4.4.
In virtual time, three full stages at 1 Gbit/s took 53.1 s without relays and 18.7 s with four each. The plan gives 53.6 and 18.7 s.

With uploads of [2.25 bits](pooled-uplinks.md), the plan gives 11.9 s for `home`, against 11.6, 12.8 and 10.5 s on real processes.
For those three stages it gives 52.9 and 23.4 s, against 54.0 and 22.4 s in virtual time. The small runs were not repeated.

Traffic in the first small run: a worker sent 0.24 MB a step, as planned. It received 0.50 MB and a verifier sent 9.7 MB, against 0.63 and 11.4.
The measurements are means over the stages, and the plan gives the busiest, which is the only middle stage.

## Corrections with ten auditors

- The default throughput of a verifier rose from 1,000 to 1,700 MB/s, once its [TLS threads had left the interpreter lock](interpreter-lock.md). That is one run of a middle stage: 17.3 GB in 10.4 s,
  on ten shared Zen 5 cores. Sixteen Zen 3 cores moved about 1,400. The plan for `7b` fell from 16.3 to 14.1 s, and the workers' devices now limit it.
  [Two real-size runs with emulated links](interpreter-lock.md#with-home-links) are within 5% of their plans.
- The duration omitted the ramp's deltas, which are up to four times as large, and their logs. That was 18% of the first 500 steps on verifiers with 1 Gbit/s, and is negligible for a whole `7b` run at 10 Gbit/s.
  `test_duration_includes_the_larger_deltas_of_the_ramp` checks it. The estimate of the disk still omits them.
- **The error with relays is still open.** A repetition with F = 10 and ten auditors, planned at 16.9 s, did not finish 20 steps in 700 s. Other jobs overloaded the machine, so that shows nothing.

## Known errors

- For 40% fibre and 60% DSL, the roofline gives 10.2 s and an earlier run in virtual time 14.3 s. `plan` therefore offers only lognormal links.
- The minimum precision of the last stage's and of narrow models' uploads is ignored.
- The cost of each message is not modelled. It matters for small models and with thousands of workers.
- Relays are assumed to have a verifier's throughput.
