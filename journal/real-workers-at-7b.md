# A 7B stage with real CPU workers

The question was whether a stage of the real size commits, and evicts a forger, with the product's own commands.

    stagewise local src/stagewise/deployment/presets/7b.toml --run-dir RUN --steps 6 --workers-per-stage 3 --microbatches 3 \
        --set model.stage_count=2 --set model.layer_count=3 --set model.vocabulary_size=2000 \
        --set scheduling.min_workers_per_stage=3 --set training.validation_sample_count=1 \
        --attack changed_bit,count=1,stage=0,target=weight_gradient

The stages have 413 and 211 million parameters, and a middle stage of the preset 405 million. With the real vocabulary, the
files would not have fitted in 30 GB. All nine nodes shared four cores, on a 32-core machine with a load average of 13 to 49.

## Two bugs

**No worker finished its download.** For six minutes, the status was "0 of 3 workers have downloaded the weights", with no log line.
The disk use alternated by 1.6 GB every few seconds. A replica of 256 MiB or more is served from a blob that expires many attempts
ahead. By its ID, that is a pending snapshot, and no stage named it as its own. So whenever no attempt was open, the leader released it,
the verifier deleted it, and the downloads restarted on a new file with the same, released ID. 0.5.0 has the same code.

`StageReport.download` now names the file. Each new file also gets a later expiry, because a restarted verifier would otherwise
keep the ID of its predecessor's file, which is rightly released. A directory outside the blobs was the alternative; it would need its own
garbage collection and quota. Test: `test_download_is_not_released_as_an_abandoned_snapshot`.

**Workers were disconnected every 5 s while the stage loaded.** The reply to `Ready` took 20 s, the memory monitor sent a
`ShareLimit` meanwhile, and the verifier refused it as out of order. The monitor now waits for the reply.
Test: `test_memory_change_during_the_load_of_the_stage_does_not_disconnect`.

## Result

Five steps committed, in 54 to 84 s each, with all microbatches and no refusal. The forger changed one bit of each upload from
attempt 1 on, got strikes in attempts 1, 3 and 5, and was evicted. No honest worker got a strike. `stagewise audit` was not run on the result.

The run was stopped after three steps, at 68 GB of memory, and resumed with `training.max_steps_in_flight = 1`. The large stage loaded
in 49 s, and the strike survived. It was stopped again at the eviction, with 29.5 GB on disk, so no commit after the eviction was observed.
In a stage of three, one peer audits a share.

## Open

- **Two of the five honest workers were late**, once each in six attempts: an upload after 0.90 s, and an audit after 6.85 s. Backoff left the
  first with 1 of its stage's 15 microbatches. The shared cores can explain both. But the grace is at most 2 s, which is less than a CPU's pass, and
  forward-only and whole audits share one `RequestKind`. Neither was tested as the cause.
- **A worker's memory grew from 5.5 to 10.7 GB in three steps.** Each sizes its cache of prepared weights from the whole machine's
  free memory, so several on one machine can overcommit it. The verifiers peaked at 14.7 and 7.7 GB.
- **The first step reports a stall**, "the step is not stored with a copy on verifier-1", from 3 s until its commit after 29 s.
  Muon was running, and no earlier step gave the usual duration.
