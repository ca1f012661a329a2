# A stalled verifier overestimated its workers' uplinks

Runs at full shape had gaps of 107 and 167 s a few steps after a fault. A model tester then saw no commit for 15 step times after a throttled verifier had recovered.
I met the same on real processes, with pauses that were too brief for a move.

**Cause.** Frames that arrive while the event loop is stalled are read at once, and so seem to take no time. Estimates rose from 60 kB/s to the maximum of 125 MB/s.
The open attempts then requested uploads in the finest codec, and most contributors became late against those rates. Trimming removes one such sample, but not a series.

**Fix.** Verifiers and relays log each stall of over 0.1 s, which bounds the error of a frame's time. A sample that agrees with the estimate within that error is dropped, and another counts with the least deviation.
Without an earlier estimate it gives a lower bound, and the verifier measures again each second until a sample is exact.

| Pauses of 1.35 s in each 1.5 s, for so many step times | 2 | 2.5 | 3 |
|---|--:|--:|--:|
| Lost steps before | 7 | 6 | 9 |
| After | 1 | 2 | 2 |

    python -m benchmarks.goodput.virtual.slow_verifier --seed 0 --steps 14 --period-seconds 1.5 --set model.stage_count=3 --set model.layer_count=6 \
        --set local.workers_per_stage=4 --set training.microbatch_count=24 --set local.verifier_mbit=4000 --faults pause:2 pause:2.5 pause:3

That the two first gaps had this cause is a guess, because they were not traced.
The gap of 40 s after a frozen verifier's return probably had none: that run's standbys shared machines with owners, and then a stage [returns](../docs/architecture.md#failures), which refills the pipeline.

**Cost.** A session that begins during a stall has too low an estimate for a second, or for as long as the stalls continue.

**Test.** `tests/verifier/test_stalled_receiver.py`.
