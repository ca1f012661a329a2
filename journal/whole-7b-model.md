# The whole `7b` preset on separate machines

## The question

Do all 16 stages of the `7b` preset, with hash audits and CPU workers, commit 20 steps, evict an attacker, survive a killed verifier,
and export a model that `transformers` loads? One machine cannot answer it: 16 verifiers and 48 workers need about 800 GB of memory.
[The only earlier run](real-size.md#the-whole-model) had 32 stages, 128 tokens and the protocol of 0.4.0.

Two small machines come first, to measure the free disk space and the link, which decide the layout.

## Fitting the machines

They have 25.7 GB of free disk, 4 GiB for each of at most 8 cores, and links of about 260 MB/s. For 20 steps, a verifier asked for
64 GB: 36 for an end stage, and 27 for its neighbour's copy. Three changes brought that to 23.4 GB.

| Change | An end stage's verifier, GB |
|---|--:|
| None | 63.7 |
| With a standby for each stage, the start demands no space for a neighbour. The leader already placed copies by capacity | 36.3 |
| A run shorter than `storage.snapshot_interval_steps` counts only the snapshot of step 0 | 27.7 |
| A snapshot omits parts that are all zeros, which halves that of step 0 | 23.4 |

We expected the last change to save a quarter of every snapshot, but Muon's matrices keep a second moment too.

## The run

```
python -m benchmarks.operations.whole_model prepare DIR --hosts HOSTS \
    --attack noise,stage=5,start_step=2 --attack changed_bit,stage=11,target=weight_gradient
```

The model is the preset's: 16 stages, 32 layers and 512 tokens, with `int6` hand-offs and Muon. A step had 8 microbatches of the byte corpus.
The ramp to four steps in flight had 12 steps, and `configure` lowered it to 4 during step 0. There were 85 virtual machines with 428 AMD EPYC cores:
16 verifiers with 6 or 8 cores, 17 standbys with 7, and 48 honest workers and 2 attackers with 4. Their network runs through tunnels.
The code preceded shared uploads, the faster store and the faster failover.

| One run | Result |
|---|---|
| Steps | 20 committed in 38.5 minutes, 19 of them with all microbatches. 8 attempts were refused. The loss fell from 11.59 to 11.13. |
| Start | 27 s to create an end stage's state. The first attempt began 119 s after the election. |
| An attempt | Flow 105 to 190 s, reduce 18 to 159 s, prepare 23 to 33 s |
| Attackers | Each got three strikes within five attempts, and was evicted. One step lost 2 microbatches to the noise. |
| Honest workers | No strike and no eviction. Verifiers logged a late worker 32 times. |
| Verifier 7 killed with SIGKILL, for good | Four refusals. Its standby got the stage after 63 s and loaded it in 37 s. The next commit came after 250 s. |
| Peak use of a machine's memory, GB | Verifiers 17.7 (middle) and 23.5 (end); workers 14.7 |
| Peak disk use of a verifier, GB | 14.0 (middle) and 18.5 (end), against estimates of 17.7 and 23.4 |
| `export --dtype bfloat16` | 198 s. `transformers` loads 6,738,415,616 parameters, with no missing or unexpected key. |

The export has a loss of 10.80 on two held-out samples, and of 9.9 to 11.1 on eight unseen training samples, with a mean of 10.69.
The ledger's last loss is of other samples and of an older replica, and we did not separate these causes. With a learning rate of at most 3e-6, the run says nothing about convergence.

## What went wrong

- **The failover waited for four refusals**, which ended 14, 40, 57 and 63 s after the kill. The status then named only the dead verifier until the next commit; it now adds that a failover has followed.
- **Honest CPU workers are late**, mostly for audits, after 3 to 5 s. The grace is at most 2 s, which is about one of their passes.
  In a stage of three, backoff then leaves one contributor. Twice a stage thus had "no verified live worker", which cost the other four refusals.
  Before the second time, one of its workers had reconnected, because its verifier "does not answer". Eleven workers logged that at some time, and we did not find the cause.
- **Each refusal costs a whole flow of two minutes** and refills the window slowly, so the mean staleness was only 1.0.
- **The first export ran out of memory.** It needs 27 GB for the download beside its output, so the download was in a tmpfs, which left 6 GB. With 9 GB of swap it used 0.2 GB of that.
