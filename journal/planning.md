# `stagewise plan`

**Problem.** An operator could not tell how long a run would take or what it would cost. The roofline knew, but it was a script for one preset.
`init` had a second traffic model, which counted every upload at its largest size: a verifier received 6.2 GB a step there, and 3.6 GB in the roofline.

## Decisions

- **One model.** The roofline moved into the package, and the script, `plan` and `init` call it.
- **Estimated sizes, not the codecs'.** Importing the codecs took 23 s with a cold kernel cache and about 4 s with a warm one. `plan` takes 0.5 s.
  The estimates are within 0.2% for hand-offs and deltas, 1.2% for `int1.25` and 6% for `int0.5`. The prediction for `home` stayed at 10.6 s.
- **The optimizer became a limit of its own,** since a stage's updates are sequential. Its default of 3 s at 7B is the assumption of the virtual-time benchmark, not a measurement.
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
| All of `home`, 48 attackers, `065fa107`, cores 92% busy | 11.3 | 10.6 | -6% | Uplinks |
| The same at `de3dc9b6`, cores 55% busy | 9.36 | 10.6 | +13% | Uplinks |
| Small, at `3362ffd1` like the next four | 10.4 | 10.4 | 0% | Uplinks |
| `local.uplink_median_mbit=15` | 33.1 | 34.2 | +3% | Uplinks |
| A quarter of `local.worker_gflops` | 25.6 | 22.1 | -14% | Devices |
| `local.verifier_mbit=500` | 48.2 | 47.3 | -2% | Verifiers' links |
| That with two relays a stage, before relays sent deltas | 42.5 | 29.8 | **-30%** | Verifiers' links |

Nine of the last run's twelve steps took 31 to 37 s, and three took 56 to 59 s. Its first attempts had many late workers. The cause of the slow steps was not traced.

Traffic in the first small run: a worker sent 0.24 MB a step, as planned. It received 0.50 MB and a verifier sent 9.7 MB, against 0.63 and 11.4.
The measurements are means over the stages, and the plan gives the busiest, which is the only middle stage.

## Known errors

- For 40% fibre and 60% DSL, the roofline gives 10.2 s and an earlier run in virtual time 14.3 s. `plan` therefore offers only lognormal links.
- The minimum precision of the last stage's and of narrow models' uploads is ignored.
- The verifiers' event loop is not modelled. It matters at real size and with thousands of workers.
