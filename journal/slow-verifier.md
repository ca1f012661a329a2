# Moving the stages of a slow verifier

At full shape, a verifier that ran 50 ms of every 500 ms kept its stage beside two idle standbys. A step took 77 s in place of 12, and the median worker's uplink was busy for 14%.
The health monitor knew only "answers" and "silent". The limit is the quiet step, after one failover of about four step times.

## What counts as evidence

A larger stage and hostile workers both raise a verifier's load, so the evidence must not depend on load. These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| The phase times of each stage | Slow workers lengthen them too, and the first sample arrives after a slow step of 77 s. |
| The latency of polls, or of a fixed probe | Any load raises it, and an idle standby always wins. |
| Drain the pipeline, then benchmark the idle machines | The four open attempts took 242 s, and hostile workers could cause drains. |
| An active bandwidth test | It costs about 5% of the link, and a cold connection understates a fast one. |

Instead each resource is measured by what it delivered while it was wanted, the verifier's own work included: the loop's lateness minus its own CPU time, bytes over the time
of the writes, and the peak rate while probes queue. [Monitoring](../docs/monitoring.md#slow-verifiers) has the rules. The move is an ordinary failover, so the rules for two copies are unchanged.

## Wrong guesses, in order

| Guess | What showed it | Change |
|---|---|---|
| Queued probes are the sender's link | Stage 0 has one neighbour, so it looked as slow as that one, and the median hid both. A link at a tenth stayed at 6.7 times the step. | A verifier with one peer subtracts that peer's queue. |
| Uplink and downlink can be judged apart | A healthy uplink never shows a rate while the downlink is full. Workers that fill one direction would have caused a move. | Both must be low. |
| Both must be low | Bursts in the other direction hid a link at 40%, with steps 2.0 times as long. | Under a permanent queue, only steady directions count. |
| The loop's thread, or the mean core, is the own load | Found by reading: on 16 cores, a thread that holds the interpreter lock would look like a pause. | The busiest thread counts. |
| A third of the speed is a sufficient threshold | Pauses of 60% made a step 1.8 times as long, and pauses of 25% 1.12 times. | Pauses above 50 ms count from 20%. |
| Such pauses are never the scheduler's | With all nodes on one core, the busiest verifier had them in 10 of 329 periods, for up to 61%. | Its lateness must be twice the others'. Then 0 of 333. |
| A slow, busy verifier delays the steps (until `447b0ec4`) | On shared machines, three verifiers with 15 to 25% of the speed lost their stages while steps were as usual. Each move cost 4 to 8 steps. | The run must first lose the cost of a move while it waits for that verifier. |
| The new owner may read from whichever holder answers first | The idle slow one answered at once. With a slow uplink, no step committed in 100 s. | A former holder is asked 0.5 s later. The first commit came after 66 s. |
| Any slow probe should restart the backoff | A repaired disk never regained its stage, because some probe was always slow. | The backoff ends at the first fast probe after its time. |

Draining in place of refusing the open attempts was not built. After the gate on lost time, the attempts are slow by definition, and the refill costs the same.

## Results

**Virtual time**, at `447b0ec4`: 3 stages of 12 workers, 64 microbatches, verifier links of 4 Gbit/s, a seed that was not tuned on, and a tenth of the speed. The quiet step is 11.0 s.
"Late step" is that of the second ten step times against the quiet one. It counts about ten commits, so it is exact to 0.1.

```
python -m benchmarks.goodput.virtual.slow_verifier --seed 21 --steps 20 --set model.stage_count=3 --set model.layer_count=6 \
    --set local.workers_per_stage=12 --set training.microbatch_count=64 --set local.verifier_mbit=4000 --faults pause disk link
```

| Fault | Moves at, s | Steps lost | Late step | Workers' failures |
|---|--:|--:|--:|--:|
| Pauses | 42 | 5 | 1.0 | 0 |
| Processor | 30 | 6 | 1.0 | 0 |
| Disk | 30 | 4 | 0.8 | 0 |
| Link; uplink; downlink | 30 | 5 | 0.9; 1.0; 0.9 | 0; 0; 2 |
| A pausing backup, which delays no step | Never | 0 | 1.0 | 0 |
| A backup's disk | 34 | 5 | 1.0 | 0 |
| A backup's link | **Never** | 7 | **1.43** | 0 |
| All verifiers pause | Never | 17 | 10 | 0 |
| The stage's workers pause | Never | 3 | 1.1 | 0 |
| The stage's optimizer has ten times the work | Never | 14 | 3.3 | 0 |
| A kill, and a restart after 100 s | 5 | 6 | 1.25 | 0 |

The restart caused no gap between commits. The steps after that failover took 13 s throughout, which is not explained.

**Real processes:** `benchmarks.goodput.slow_verifier` with 3 stages of 4 workers at a quarter speed, and SIGSTOP for 450 ms of every 500. Each run had one core, of a machine with a load of 50 to 105.
Old (`765fa8ae`) and new (`447b0ec4`) ran side by side. The fault lasted 26 quiet step times.

| Seed | Late step: old; new | Steps lost: old; new | Moves: old; new |
|---|--:|--:|--:|
| 11 | 2.7; 1.07 | 16; 9 | 0; 1 |
| 12 | 4.0; 1.23 | 19; 8 | 0; 1 |
| 13 | 5.3; 1.00 | 20; 7 | 4; 1 |

Seed 12 moved only after 12 step times, at a load of 105. We did not find out which rule delayed it. Throttled workers, and a pausing backup that delayed no step, caused no move.

**Cost.** A verifier wakes 23 times a second, and spends 0.2 ms a second on its sample with 50 threads. No message was added.

## What stands in the way

- Of the five lost steps, about two and a half prove that the move pays, and the rest refill the pipeline.
- A slowdown of the steps below about 1.7 is reported, but causes no move, as with the backup's link above. The allowed step grows by 2% a step, so by calculation the loss never reaches the cost of a move.
  That growth keeps a change of the workers' links from moving a slow but harmless verifier. Attributing the loss from the stage's `backup` and `optimizer` times would not need it.
- With **all** verifiers paused for 90% on one starved core, their probes of each other timed out. The rule for failed links then excluded verifiers: five assignments, and one commit in 20 step times.
  `765fa8ae` reported failed links too, on two cores, and committed nothing, but moved no stage. Untried: divide the probes' timeout by the fraction in which both ends run.
- A link so slow that polls time out is an ordinary failure. Without a standby, its stage returns and leaves again: three moves in 56 s (`polls_time_out`).
- A standby's link is not measured. A link at more than half of the others' rate, or a processor at more than a third, stays even if it limits the steps.
- A slow link is excused only after the first finding, which left two failures in the table.
- No real run had a slow disk, link or processor, or a real-size stage.
