# Long clean runs on real processes

## Problem

The false-eviction promise needs runs of 480 workers x 10,000 steps with every honest disturbance.
The harness has the disturbances but takes over 1 s a step at that size. The real cluster took
0.39 s on 128 cores, with almost none of them. The goal was 0.3 s a step, and 0.06 s for a run of
50,000 steps.

## Decision

`benchmarks/detection/clean_cluster.py` runs the production nodes, and a `NodeSpec.hook` adds the disturbances.

| Disturbance | How | Rejected |
|---|---|---|
| Data changes; padded, duplicated and rare samples | The coordinator samples from the harness's `Workload` | Token files: the mixture cannot change at a step without a restart |
| Loss spikes | One update in 430 uses 30 times the learning rate. The loss went from 2.0 to 5.0 at 12 stages | |
| Uneven shares, mixed codecs, shadow shares | The scheduler reads a lognormal uplink, drawn again every 250 attempts | Emulated links (not run): their delay would be paid at each of 24 hops |
| Late replies | SIGSTOP for 1 s, at a tenth of the harness's rate | The harness's rate: about one a step, at 0.3 s each |
| Churn | SIGKILL, then the same key after up to 50 steps, or a new identity | |
| Detector restarts | SIGKILL of a verifier every 1,999 steps | Every 97, as in the harness: each costs seconds |

## Shapes

Hidden 16, 8-core virtual machines whose speeds differ by up to 1.7x, 60 to 2,800 steps for each
row. The kernels were merged between the two groups, so compare only within a group.

| Code | Stages x workers | Microbatches x tokens | Machines | Mean step | Contributors a step |
|---|---|---|---|---|---|
| Before the kernels | 16 x 30 | 32 x 16 | 1 | 0.72 s | 258 |
| | 8 x 60 | 32 x 16 | 1 | 0.53 s | 195 |
| | 4 x 120 | 32 x 16 | 1 | 0.43 s | 120 |
| | 16 x 30 | 32 x 16 | 4 | 0.37 s | 259 |
| | 8 x 60 | 32 x 16 | 4 | 0.28 s | 194 |
| | 4 x 120 | 64 x 16 | 4 | 0.35 s | 196 |
| Kernels and second opinions | 16 x 30 | 32 x 32 | 6 | 0.32 s | 255 |
| | 16 x 30 | 20 x 16 | 3 | 0.32 s | 217 |
| | **12 x 40** | 32 x 16 | 4 | **0.26 s** | 230 |
| | 2 x 24 | 8 x 16 | 1 | 0.069 s | 15 |
| | 2 x 24 | 6 x 32 | 1 | 0.055 to 0.059 s | |
| | 2 x 24 | 4 x 32 | 1 | 0.054 to 0.079 s | |
| | **2 x 12** | 4 x 32 | 1 | **0.039 to 0.053 s** | |

The last four rows keep the run directory in memory (`/dev/shm`), so they pay for no fsync.

## What bounds a step

- From 3 machines on, latency does: the flow takes about 7 ms a hop while more than half of the CPU
  is idle. More machines or fewer microbatches therefore gain little, and fewer stages gain most.
- With few stages the verifier's single thread does, so 4 x 120 is slower than 8 x 60.
- A middle verifier's main thread, at 30 workers and 32 microbatches on shared cores: socket writes
  22%, upload checks 21%, shadow shares 13%, seals 7%, weight deltas 6%, the detector's update and
  state 5%. These overlap. Progress messages are about 3% or less.

## Failures and findings

- I expected woken workers to preempt the verifier, because its writes are so expensive.
  `SCHED_BATCH` for the workers changed nothing at 12 x 40 or 2 x 12, and pinning them to other cores
  as well gained about 5% at 2 x 24, which is within the noise.
- Writing the measurements at each new peak of any check took 2.3% of a verifier. They are now
  written every 20 attempts, and at a new overall peak.
- The last stage's slope filter dropped 1.7 to 5% of honest microbatches when most shares were one
  microbatch of 16 tokens. Second opinions replaced it, and the same shape then flagged 0.02%.
- At 16 tokens nearly every share of the last stage is doubted, because few labels give a weak
  correlation: 9.5 disputes a step for 8 microbatches. At 64 tokens there were about 4.
- A test that expected an early learning-rate spike to raise the loss was wrong: at step 40 it
  lowers it. The test now counts the spiked updates.

## With peer audits, Muon and overlapped steps

Links are now emulated, and a killed worker stays away for up to 30 s. At the `micro` shape's own
`local.rate_scale`, a step of 2 x 12 took about 1 s, so these runs use 0.3. Turning the emulation off
gained under 5% more. With four steps in flight, 16 x 30 takes 0.28 s on four machines.

```
python -m benchmarks.detection.clean_cluster --run-dir /dev/shm/RUN --seed SEED \
    --machines A,B,C,D --index I --secret TEXT \
    --set training.microbatch_count=20 --set local.rate_scale=0.3
```

The small runs have one machine and 4 microbatches. All five are of commit 89edf4f, on AMD EPYC virtual
machines of 8 cores (5 for seed 5), without the cost of fsync. The softmax sum and three changes to backoff
and strike counting came later; with them (417b70f), 2 x 12 ran 7,000 steps without a strike.

| Seed | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Stages x workers | 16 x 30 | 16 x 30 | 16 x 30 | 2 x 12 | 2 x 12 |
| Steps | 10,000 | 10,000 | 10,000 | 50,000 | 50,000 |
| Mean step, s | 0.301 | 0.261 | 0.289 | 0.072 | 0.068 |
| Identities | 728 | 720 | 749 | 82 | 77 |
| Strikes, evictions | 0 | 0 | 0 | 0 | 0 |
| Disconnections | 2,340 | 2,383 | 2,330 | 547 | 522 |
| Pauses | 952 | 972 | 936 | 199 | 197 |
| Late replies | 1,236 | 1,033 | 1,154 | 194 | 192 |
| Verifier restarts, and their refusals | 5, 18 | 5, 19 | 5, 20 | 25, 98 | 25, 98 |
| Other refusals | 1 | 1 | 0 | 0 | 0 |
| A worker's longest time without credit, steps | 766 | 515 | 561 | 590 | 603 |

Each run committed 200,000 samples, 2,000 of them rare. No committed step retried or dropped a sample for a
flag; outliers that peers reproduced were not counted. Every identity got admitted work. Commits were at
most 3.0 s apart, and the largest verifier grew by at most 1 MiB between steps 3,000 and 8,000.

- **Both other refusals were at stage 0 in step 5,582**, two steps after the data changes from digits to
  reversed text, at nearly the lowest learning rate. Seed 2 reported an outdated baseline. Seed 1 wrongly
  reported that the model had diverged. The next attempt committed in both. This is not fixed. The likely
  cause is that the baseline's threshold is narrowest while the weights barely change.
- Late replies beyond the pauses came from one or two machines of each run.
- SmolLM2-135M exposed an imprecise kernel: see `float32-agreement.md`. Two earlier runs of it evicted
  8 of 8 attackers within 8 attempts, and committed none of their altered results. On shared cores, 2 to 8
  honest replies a run were late.
- In the run of 7,000 steps, two successive identities on one link got no admitted work, and audited only 49
  microbatches. That link is probably slow, which was not checked.
