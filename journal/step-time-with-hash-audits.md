# The step time with hash audits

Release 0.5.0 needed 47 s for a step of the 7B run on `home`, because four auditors downloaded every result and upload.
Auditors now return hashes. The targets were 10 s, 4.5 times the goodput of 0.5.0, and 40% of its verifier's traffic.
Times are in seconds of the 7B run unless marked otherwise. All runs use seed 0 and `training.overlap_ramp_steps=0`.

## The full shape

16 stages of 30 workers, 256 microbatches and 48 mixed attackers, at a quarter speed on an otherwise idle machine with 32 AMD EPYC cores.
The command is in [Performance](../docs/performance.md#home). Runs of 1e51932 (0.5.0) and e55a141e alternated. The latter's default
hand-off was `int6`; it has since returned to `int8`. Each run has 18 steps, of which 8 are timed.

| | 0.5.0 | Hash audits, `int6` |
|---|--:|--:|
| Step | 43.1, 55.4, 43.9 | 15.7, 15.3, 16.6 |
| Flow | 86.2, 110.2, 106.6 | 31.4, 31.8, 35.1 |
| Reduce | 55.5, 98.1, 59.7 | 28.7, 26.0, 27.5 |
| Prepare | 2.5, 3.9, 5.2 | 3.1, 3.8, 3.8 |
| Core-seconds of the whole run | 8,119, 8,386, 7,165 | 4,333, 4,188, 4,463 |
| GB on the loopback interface, with the initial downloads | 36.2, 36.9, 34.0 | 14.4, 14.4, 14.4 |
| MB that a verifier sends for a committed step, refused attempts included | no counter | 29.2, 29.1, 29.1 |
| Refused attempts | 4, 4, 4 | 4, 4, 4 |
| The step of the last of the 48 evictions | 8, 10, 8 | 3, 3, 3 |
| The most attempts until an eviction | 11, 15, 12 | 7, 7, 8 |
| Honest workers that were late | 0, 0, 1 | 0, 0, 0 |

No honest worker had a strike. **The medians give 15.7 s and 2.8 times the goodput, which misses both targets.**

- One to three attackers were still present in 0.5.0's first timed steps. Its median agrees with the earlier 47 s nonetheless.
- The step is 13% above the queue model for `int6` (14.0 s), and 60% above the bound (9.8 s). The flow is shorter than the model's 35.5 s.
  The whole gap is after it: 31 s of Reduce and Prepare, against 20 s.
- By the four-stage runs below, these steps use about 25 of the 32 cores. A slower run would show how much of the gap that causes.

## Four stages

Four stages of 30 workers and 256 microbatches, as separate processes at e55a141e, with `local.memory_limit_gib=14` and a
log of every request at the verifiers. Each row is one run of 20 steps, of which 12 are timed.

They ran on seven cores of a machine whose load average was 12 to 150. A step costs about 40 core-seconds, start-up included, so
**at a quarter speed the processors limited these runs, and their step times rank no variant**. That was a mistake in
the plan: a faster verifier link cannot really cost 4 s. The byte counts do not depend on the load.

| Variant, `int6` and a quarter speed unless named | Step | Flow | Reduce | A verifier sends, MB | Late workers | Core-seconds |
|---|--:|--:|--:|--:|--:|--:|
| 0.5.0's protocol with counters (cb2f2b53), `int8`, 12 steps, 4 timed | 35.0 | 84.8 | 94.7 | 64.7 | 2 | 806 |
| Hash audits | 15.8 | 19.1 | 26.8 | 22.7 | 1 | 803 |
| `int8`, at an eighth of the speed | 13.8 | 16.0 | 31.9 | 27.7 | 1 | 1,055 |
| 12 mixed attackers, 32 steps | 15.9 | 22.4 | 37.3 | 22.3 | 0 | 1,256 |
| `audit_fraction=0` | 10.0 | 13.5 | 22.3 | 12.3 | 0 | 455 |
| Uploads in `int0.5` | 14.9 | 20.5 | 30.1 | 22.8 | 6 | 842 |
| Verifiers with 40 Gbit/s | 20.0 | 23.0 | 42.4 | 22.7 | 1 | 847 |
| Devices four times as fast | 16.4 | 15.8 | 35.5 | 22.8 | 7 | 869 |
| `MAX_SHARE_RATIO` 2 instead of 4 | 15.1 | 23.3 | 33.0 | 22.7 | 0 | 818 |
| `BULK_WINDOW` 4 instead of 2 | 13.8 | 25.0 | 21.8 | 22.7 | 0 | 837 |

- A verifier sends 35% of 0.5.0's bytes with `int6`, and **43% with `int8`**, which is the default again. That misses the target.
  Two of the four stages are end stages, which send half as many operands.
- Audits are 17.9 MB of what a middle stage sends with `int8`, and the contributors' operands 4.5 MB.
- All 12 attackers were evicted by step 7, within 8 attempts, with 36 strikes in all. None of these runs had a refusal or an honest strike.

## The roofline

The first port of `roofline.py` to hash audits differed from the product in four ways, which are corrected:

- Each audit had its own window of requests. In the product, all audits of a worker share one, in whole microbatches.
- The draw saw only the requests in transit, and not the queued audits.
- An end stage's auditors downloaded two operands instead of one.
- Results shrank to 0.65 of their size. In attempts 5 to 15, the middle stages' had 0.79 to 0.87, so the default is now 0.83.
  The end stages' results did not shrink at all, which the model still ignores.

The first three hardly changed the step (14.3 to 14.4 s). The table has 0.65 unless it names another ratio.

| Calculated | Bound | Queue model | Flow | Attempt |
|---|--:|--:|--:|--:|
| Results at 0.83, as measured | 12.1 | 16.1 | 38.5 | 64.0 |
| The same with four stages | 9.8 | 12.5 | 23.2 | 47.4 |
| `int6`, results at 0.79, as measured | 9.8 | 14.0 | 35.5 | 55.1 |
| `int8`: the reference for the rows below | 10.3 | 14.4 | 36.1 | 56.7 |
| `int6` | 8.7 | 13.2 | 33.9 | 52.7 |
| No audits | 10.3 | 13.4 | 32.1 | 52.0 |
| Devices four times as fast | 10.3 | 13.4 | 32.4 | 52.7 |
| Verifiers with 40 Gbit/s | 10.3 | 13.7 | 36.2 | 54.0 |
| Five steps in flight | 10.3 | 13.7 | 43.2 | 67.2 |
| Results at 0.4 | 7.8 | 13.8 | 31.6 | 51.7 |
| Results at 0.4, and 40 Gbit/s | 7.8 | 13.0 | 33.1 | 50.7 |
| Uploads in `int0.5` | 10.3 | 13.9 | 34.2 | 53.8 |
| `BULK_WINDOW` 4 | 10.3 | 15.5 | 42.2 | 60.1 |
| One microbatch in each audit request, as at the real size | 10.3 | 15.6 | 26.2 | 59.8 |

**With today's codecs, no schedule reaches 10 s**: the slowest stage's uplinks alone need more. No single change gains over 8%.
On four stages, the measured 13.8 s is 11% above the queue model and 40% above the bound.

## Where an attempt's time goes

From the log of the `int8` run, attempts 5 to 15. Medians.

| Stage | 0 | 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| A `Forward` request, from sending to reply | 2.0 | 1.7 | 0.6 | 0.6 |
| A `Backward` request | 0.5 | 1.5 | 0.7 | 0.8 |
| One upload | 7.7 | 10.9 | 7.9 | 8.5 |
| One audit, with its wait in the queue | 4.2 | 5.9 | 6.2 | 5.7 |
| From the flow's end to the last upload | 10.8 | 24.0 | 13.1 | 10.9 |
| From the flow's end to the last audit | 20.6 | 33.2 | 18.4 | 19.0 |
| The largest share, in microbatches | 47 | 35 | 34 | 30 |
| Microbatches of the busiest auditor; the mean is 34 | 105 | 92 | 87 | 77 |
| Microbatches of the auditor that ends last | 83 | 43 | 60 | 71 |
| Its time for one request | 0.52 | 1.09 | 0.50 | 0.42 |
| The part of its estimated downlink that those audits use meanwhile | 25% | 30% | 49% | 22% |

## The next bottlenecks

1. **The auditor that ends last.** We expected audits to hide behind the uploads. The median one does, but the last audit ended after
   the last upload in 44 of 44 cases, by 5 to 10 s. That auditor has two requests of one microbatch in transit, so round trips limit it, and not its link.
   The draw predicts an audit without round trips, so it overrates a fast downlink. In 40 of the 44 cases that auditor also contributed, and replies are in order.
   Count the round trips in the draw, and size the audits' window alone by the link. A larger window for all bulk requests moved the time into the flow, in the model and in the run.
2. **The slowest stage's uplinks** set the bound. Stage 1 sent 57% of its uploads in the smallest codec, and still ended them 11 s after the others.
   Results in 3 to 4 bits lower the bound to 7.8 s. Without them, or without placing workers by their uplinks, 10 s is out of reach.
3. **Queues in the flow.** On 16 stages, the model's flow is 64% of an attempt. A hop takes 0.5 to 2 s, of which the round trip is at most 0.15 s.
   The first stage gets all 256 microbatches at once, and its results are not compressed. Replies out of order and priorities are untried.
4. **The devices and the verifier's link** are worth 7% and 5% in the model.
5. **`home` is easier than the real size** in one respect: `MAX_BULK_TOKEN_COUNT` allows it 16 microbatches in an audit request, and the 7B run one. The model puts that at 8%.

## `tiny` at 0.5.0

These figures were in `docs/performance.md`, and have not been repeated. The runs alternated on one machine with 32 cores:

```
python benchmarks/goodput/goodput.py --preset tiny --workers-per-stage 30 --microbatches 256 --steps 40 \
    --warmup-steps 10 --set training.overlap_ramp_steps=0 --set model.stage_count=4 --set model.layer_count=4
```

| Release | Goodput of three runs | Median processor time, s |
|---|--:|--:|
| 0.4.0 | 662, 700, 615 | 209 |
| 0.5.0 | 370, 402, 435 | 408 |
