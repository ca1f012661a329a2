# Where a step's time goes at full shape

**The question for many machines.** With ten auditors, four stages on 32 cores took 57% longer than 0.6.0, and their CPU time doubled. One machine cannot run 16 stages at a speed at which
its cores do not interfere. So what does a step take at 16 × 30 workers, what do its attempts wait for, and how much do changing links, a slow verifier and a failover cost?

## Method

`home` with 16 × 30 workers, 48 mixed attackers, two standby verifiers and three coordinators, at a quarter speed and without the ramp. Each stage's workers shared its verifier's machine.
The machines were virtual, with 6 or 8 AMD EPYC cores, and lost up to 32% of their processor time to other tenants. All times are in seconds of the 7B run, which are real seconds times 2.5.

    python benchmarks/goodput/multi_machine.py --machines HOSTS --index I --secret TEXT --new --run-dir DIR --steps 2000 \
        --hook benchmarks.goodput.trace.hook:record_node --attack mixed,count=48 --set training.overlap_ramp_steps=0 \
        --set local.rate_scale=0.009765625 --set local.worker_gflops=9.15 --set local.delay_scale=0.4 \
        --set local.verifier_count=18 --set local.coordinator_count=3    # and --set local.link_change_seconds=240
    python -m benchmarks.goodput.trace.collect DIR I.json.xz             # on each machine
    python -m benchmarks.goodput.trace.report --steps 16 60 --time-scale 2.5 *.json.xz

The *limit* of a resource is the time that the busiest stage would need for the work that it really did in a step, if that resource were in full use at each of its workers.
Bytes, devices, disks, processors and idleness are measured in each process. Four attempts overlap, so those shares are of whole steps and not only of the time up to the 90%.
A *wait* is attributed to the first of these that is pending for the attempt at the stage: the optimizer, its own workers' passes, the flow elsewhere, upload parts, audits, its Reduce, and otherwise other stages.

## Release 0.6.0, with four auditors

A model tester measured this at `8343a86c`, with an earlier version of these scripts, in one run for each row.

| Condition | Steps | Step | Limit by uplinks | Attempt: median; longest | Late workers a step |
|---|--:|--:|--:|--:|--:|
| Quiet | 58 | 12.2 | 9.4 | 48; 59 | 0.2 |
| About one worker a step freezes | 38 | 13.2 | 9.2 | 52; 70 | 1.3 |
| The leader freezes | | a gap of 48 | | | |
| One verifier runs 50 ms of every 500 ms | 4 | 77 | | 242; 309 | 12 in 300 s |
| Each link is redrawn every 10 minutes | 23 | 22.6 | | 84; 134 | 3.3 |

| End of the phase: half; 90%; last | Quiet | Changing links |
|---|---|---|
| Workers' forward passes | 10.9; 15.3; 18.3 | 13.6; 22.4; 40.3 |
| Workers' backward passes | 21.2; 25.8; 27.8 | 27.7; 37.9; 56.0 |
| Workers' audits | 29.3; 34.9; 41.9 | 45.0; 56.0; 84.0 |
| Workers' parts of uploads | 33.8; 39.5; 44.9 | 49.9; 60.5; 88.4 |
| Verifiers' Reduce | 38.0; 43.1; 45.6 | 72.3; 79.3; 88.2 |
| Verifiers' Prepare | 46.9; 47.7; 48.2 | 89.1; 89.6; 89.9 |

The median quiet worker sent for 73% of the time, received for 44% and computed for 40%.

## Before the work on speed: `765fa8ae`, with ten auditors

One run of seed 0 for each column. Both evicted 48 workers, the number of their attackers.

| | Quiet, 44 steps | Changing links, 42 steps |
|---|--:|--:|
| **Step** | **15.1** | **29.0** |
| Limit by devices; downlinks; uplinks | **13.2**; 10.7; 10.3 | 14.0; 11.0; 9.9 |
| The same at the median stage | 9.9; 8.1; 9.0 | 10.4; 9.2; 9.0 |
| Attempt: median; longest | 61; 81 | 96; 204 |
| Longest time between commits | 28 | 173 |
| Late workers a step | 0.02 | 2.9 |

| End of the phase: half; 90%; last | Quiet | Changing links | Request: median; p99, quiet | With changing links |
|---|---|---|---|---|
| Workers' forward passes | 9.5; 14.0; 17.8 | 15.8; 28.1; 37.8 | 0.55; 2.1 | 0.35; 5.0 |
| Workers' backward passes | 20.5; 24.1; 26.0 | 32.8; 49.3; 63.4 | 0.50; 1.7 | 0.32; 4.2 |
| Workers' parts of uploads | 33.5; 37.5; 44.2 | 57.7; 69.4; 96.3 | 0.68; 1.8 | 0.65; 3.9 |
| Workers' audits | 37.8; 43.4; **57.7** | 61.6; 75.0; **109.2** | 0.48; 1.6 | 0.55; 3.7 |
| Verifiers' Reduce | 46.6; 50.5; 57.9 | 86.7; 96.4; 106.2 | | |
| Verifiers' Prepare | 59.6; 60.1; 60.3 | 107.1; 107.4; 107.6 | | |

| Percent of the time | Sending | Receiving | Computing | On disk | Idle | On a core | Waiting for a core |
|---|--:|--:|--:|--:|--:|--:|--:|
| Median worker, quiet | 57 | 71 | 72 | 0 | 7 | 11 | 2 |
| Busiest worker for each, quiet | 97 | 100 | 95 | 0 | | 17 | 13 |
| Median verifier, quiet | 62 | 19 | | 3 | 30 | 49 | 2 |
| Median worker, changing links | 32 | 38 | 38 | 0 | 39 | 6 | 2 |
| Median verifier, changing links | 34 | 10 | | 1 | 61 | 33 | 2 |

| Seconds that an attempt waits for | Mean stage, quiet | The stage that ends last, quiet | Mean stage, changing | Last stage, changing |
|---|--:|--:|--:|--:|
| Its own workers' passes | 13.7 | 14.8 | 32.0 | 40.1 |
| Other stages' passes | 8.2 | 5.7 | 14.3 | 13.4 |
| Upload parts, mostly beside audits | 14.8 | 22.2 | 19.1 | 30.7 |
| Audits alone | 6.1 | 14.7 | 12.3 | 22.9 |
| The verifier's sum | 0.2 | 0.2 | 0.3 | 0.9 |
| Other stages' Reduce, and earlier steps | 14.9 | 0.1 | 29.8 | 7.2 |
| The optimizer and the disk | 1.3 | 1.4 | 0.9 | 0.9 |

**Why the last ones were last.**

- **Quiet: more work, unevenly spread.** Stage 10 ended last in 36 of 44 steps, 10 s after the median stage. It has the least downlink in total, and its last auditor was an ordinary worker with a backlog.
  I had suspected the processors, because the CPU time had doubled. They do not limit.
- **The last stage is a second limit,** which I had not expected. Its output head makes a pass a third dearer, so eleven repetitions keep its 27 devices busy for 13.2 s a step. That is above the target of 12.5 s.
- **Changing links: the tail, and waiting for it.** The last auditor had 0.39 times the median downlink, and its link had changed during the attempt in 18 of 42 steps.
  In the two longest gaps, one slow upload held its stage for 60 to 90 s. Then all of the stage's workers uploaded again, and were audited again.

| Fault in the quiet run | Times between commits | Lost step times |
|---|--:|--:|
| A verifier freezes for 200 s | 82 | 4.4 |
| It resumes, and its stage moves back | 69 | 3.5 more |
| A verifier runs 50 ms of every 500 ms, for 300 s | 29, 209, and over 60 | The stage never moved |

## After the work on speed: `8cf74a3c`

Three new seeds, each on its own 16 machines with 6 cores: first `765fa8ae`, and then the new code on the same machines. The steps are those from 10 on. Every run evicted 48 workers, the number of its attackers.
Ninety-six machines ran at once, and single ones lost up to 54% of their processor time, at changing times. Several new runs have fewer than the 40 steps that I had planned, because the faults were scheduled by the clock.

| Seed | Quiet: old | New (steps) | Changing links: old | New (steps) | What happened in the new runs |
|---|--:|--:|--:|--:|---|
| 11 | 16.3 | **14.5** (35) | 26.3 | **20.5** (35) | With changing links, one machine lost 47% of its processor time, and a [KeyError](moved-part-was-already-taken.md) refused an attempt |
| 12 | 16.0 | **17.8** (26) | 28.6 | **15.7** (41) | While quiet, a stage left a verifier whose processor had 5% of the others' speed, in a gap of 92 s. The median attempt was 55 s, against 61 |
| 13 | 15.5 | **22.2** (24) | 25.1 | **21.8** (41) | Each run had one such move, at 14% and 7%, and a gap of over 80 s. The quiet run was uneven before and after it, and I do not know why |

**Changing links gained in all three runs, and a quiet step did not gain reliably.** The old code never moved a stage and had no gap of over 40 s while quiet, on the same machines a few minutes earlier.
The machines' total lost time does not explain seed 13, where it was at most 13% before and 11% after. So I cannot rule out that the new code is more sensitive to slow processors, or moves stages needlessly.
A verifier used 0.60 cores in place of 0.49, and one machine's busy cores showed the same kind of slowdown in [smaller runs](balanced-audits.md).

The table below is of the two runs without a move or a refusal, so it shows the best case.

| | Quiet, seed 11 | Changing links, seed 12 |
|---|--:|--:|
| **Step** | **14.5** | **15.7** |
| Limit by devices; downlinks; uplinks | **12.5**; 10.7; 9.7 | 13.4; 11.2; 11.0 |
| Attempt: median; longest | 60; 94 | 62; 84 |
| Late workers a step | 0.03 | 1.4 |
| End of the forward passes: half; 90%; last | 10.4; 15.5; 19.5 | 11.0; 17.2; 32.6 |
| Backward passes | 22.9; 26.9; 28.7 | 23.9; 28.5; 39.0 |
| Parts of uploads | 36.8; 41.3; 50.2 | 39.8; 44.6; 59.5 |
| Audits | 39.9; 43.5; 55.6 | 41.5; 45.9; 63.0 |
| Reduce | 46.7; 48.4; 56.3 | 47.8; 50.6; 58.9 |
| Prepare | 58.1; 58.7; 59.2 | 60.3; 61.1; 61.5 |
| A forward request; an audit request: median and p99 | 0.60, 2.3; 0.62, 2.7 | 0.68, 2.9; 0.60, 2.7 |
| The median worker sends; receives; computes; is idle; waits for a core | 57; 74; 75; 7; 9% | 59; 69; 69; 8; 5% |
| The median verifier sends; receives; is on disk; on a core | 63; 19; 5; 60% | 61; 19; 3; 61% |
| The last stage to end waits for its own passes; others' passes; parts; audits alone; the optimizer | 16.0; 7.2; 26.2; 5.8; 1.8 | 20.2; 7.6; 27.0; 5.5; 1.5 |

The last requests can end after Reduce, because a peer has repeated them. Stage 11 ended last in about two thirds of the steps of both runs, through its parts of uploads, with senders of below the median uplink.

The three new quiet runs then had the same faults. Each cell is the time between the commits around the fault, and the next two.

| Fault | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| A verifier freezes for 175 s | 58, 18, 15: 3.0 lost step times | 87, 39, 11 | 53, 16, 17 |
| The leader freezes | 41, 16, 15: 1.8 lost | 58, 11, 10, and then 107 | 46, 11, 55 |
| A verifier runs 50 ms of every 500 ms | 57, 19, 13: 2.9 lost, and then 15.3 s a step | 85, 47, 35, and about 20 after ten steps | 30, 167, 22, and then about 21 |

In seed 11, one gap of 40 s followed the frozen verifier's return, and I did not trace it.
The throttled verifier lost its stage through the ordinary timeout of 2 s, so these runs did not exercise the rule for slow verifiers on purpose.

## What stands in the way

- **Eleven computations of each microbatch.** The last stage's 27 devices need 12.5 to 13.5 s a step. Giving it a third more workers would take it beyond the 32 members of the guarantee.
  Ten computations would suffice for a third of 27, and save 9%. I kept eleven, because ten colluders could then commit.
- **Four attempts in flight.** An attempt takes about 60 s, of which the flow through 16 stages is 29, and the slowest stage's uploads and audits most of the rest. The workers are idle for only 7% of the time.
- **A failover discards the open attempts,** and the first new one takes about 2.5 step times.
- **A real verifier's event loop** computes for 5 s a step, and its optimizer for 7 s with AVX2. See [the interpreter lock](interpreter-lock.md).

No GPU was available, so `python -m benchmarks.kernels.gpu` has still not run on the current codecs.

## At 2,048 workers

**The question for many machines.** With 128 workers a stage and ten auditors, what does a step take, and does the run recover from a failover and from all workers reconnecting at once? One machine holds only two such stages.

One run at `a000bb28`, which has the new handling of slow links and of reconnections, but not the last changes to audits and moves. It had 204 attackers, 1,024 microbatches, four relays a stage and a sixteenth of the speed,
on 18 machines with 6 cores for the trusted nodes and 20 with 8 for the workers. They lost 9 to 50% of their processor time during the start. Times are real seconds over 1.6.

    --spread-workers 20 --attack mixed,count=204 --set local.workers_per_stage=128 --set training.microbatch_count=1024 --set local.relays_per_stage=4
    --set local.rate_scale=0.00244140625 --set local.worker_gflops=2.2875 --set local.delay_scale=1.6

| | |
|---|---|
| Downloads before the first attempt | 230 s, on the verifiers' uplinks. The initial state's second copy shares them, and `status` named that copy as the cause |
| Evictions | 204, the number of attackers, and four refused attempts |
| Steps 1 to 4 | 45 to 58 s each, while the window refilled |
| Steps 7 to 15 | **19.0 s**, against 13.8 s for 0.6.0 with four auditors. The limit is 12.2 s by devices, 10.7 by downlinks and 9.1 by uplinks |
| End of the forward passes; backward passes; parts (half; 90%; last) | 10.8; 16.3; 20.9. Then 22.3; 27.4; 32.1. Then 40.5; 44.6; 52.0 |
| End of the audits | 44.8; 54.4; **78.1**. The last auditor had 0.3 times the median downlink |
| The median worker sends; receives; computes; is idle | 42%; 53%; 55%; 11% |
| A verifier freezes | Its stage moves after 3 s, and the next commit follows the last by 112 s, or 4.9 lost step times |
| All workers are cut off for 38 s | 1,744 of 1,844 were back within 3 s, and all before the next commit, 65 s after the end |

**What broke at this size.**

- The audits' tail is 24 s. A stage of over 32 keeps its secret draw, so no audit moves to a faster peer. In attempts 6 to 13, single stages also made up to 3.3 times the expected 10,240 audit requests, which is [fixed](majority-for-a-whole-share.md) but not measured again.
- A verifier whose machine had lost much of its processor time lost its stage, which cost four step times. The same happened three times in a run of 480 workers. That led to [a rule that weighs the cost](slow-verifier.md).
- The outage of the workers made every relay look lost, so all were in backoff afterwards, and I ended the run before they returned. This is open: `no_relay_a_backoff` shows it in the simulator.
  The fix to try is to give no backoff if the same workers are silent toward the verifier too.
