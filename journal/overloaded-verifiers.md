# Overloaded verifiers were replaced in a cascade

`home` with 2,048 workers and 204 attackers [committed nothing](relays.md#2048-workers). Its coordinator's log shows that 8 of 16 verifiers
were silent together in the fourth attempt. Their stages moved to the other 8, of which four then fell silent. Three faults combined.

## 1. Audits blocked the event loop

The harness ran 2 stages of 128 workers with 1,024 microbatches, 8 relays and 26 attackers, at the `micro` shape. We timed the callbacks of one verifier,
without its threads' work. The *lag* is the longest backlog that they would build on one core, if virtual time were real.

| First attempt, one run each | Processor time, s | Of that, audits | Votes | Draws | Lag, s |
|---|--:|--:|--:|--:|--:|
| Before | 10.1 | 5.9 | 3.1 | 1.6 | 4.2 |
| After | 5.7 | 2.1 | 0.4 | 0.9 | 0.8 |

Both runs made the same 1,742 requests for reviews, and took the same virtual time.

- **Votes.** Each contradicting review woke its audit, which counted the vote of all 17 claims of the share and then kept only the first disputed one.
  With a quorum of 43, that is 43 × 17 votes of up to 43 digests for each forger: the square of the worker count, times the share, times the attackers.
  Now only the disputed claim's vote is counted, and a worker without strikes costs one lookup.
- **Draws.** Each predicted every queued request of every worker. Equal requests are now predicted once.
- **One seal starts an audit for each worker**, and all of them drew in one iteration of the loop: 0.8 s without a look at the sockets, even after both changes.
  `TimeSlicer` ends an iteration's audits after 50 ms. Virtual time stands still in an iteration, so the simulator's runs are unchanged, and the table omits this gain.

`tests/testing/test_dispute_cost.py` counts the votes. The draws still grow with the square of the worker count.

## 2. The leader took silence for failure

Its timeout grew with the median latency of *answered* polls, so it could not react to a sudden silence, nor to that of half of the verifiers.
A process that exits resets its connections, and a busy one does not. Machines also fail independently, and overload does not: all stages have the same work.
So a verifier with an open connection now gets `failover_seconds` once for each machine that has fallen silent in the last 15 such periods, up to 8 times.

| Fault, with the default of 2 s | Before | Now |
|---|--:|--:|
| A killed process, whatever else has happened | 2 s | 2 s |
| One machine loses power or its network | 2 s | 2 s |
| A second one within 30 s | 2 s | 4 s |
| Eight fall silent together | 2 s | 16 s |

These were not built:

- **A heartbeat from another thread** would also vouch for a loop that never returns, and the simulator has no threads.
- **The verifier reports its longest recent block.** The first block is then still a failover, and the compilation at a start would lengthen every timeout.
- **Count verifiers, not machines.** A machine with four verifiers would take 8 s to replace. The price is that verifiers on one machine have only the median's protection.

## 3. Relays left a busy verifier

A relay closed its session after 2 s of silence. That refused the open attempts, and the relay's backoff moved its load to the verifier.
It now asks the other verifiers whether the stage has moved, as a worker does, and otherwise waits 8 timeouts.
A block of over twice the timeout still refuses the open attempts, because the leader then dials anew.

`tests/simulator/test_overloaded_verifiers.py` and `tests/coordinator/test_health.py` have the cases of 2 and 3.

## The slow first attempts

Without attackers, the first four attempts of that run took 216 to 280 s. An attempt's Reduce includes the wait for earlier attempts, so one delay explains all four.

| Guess | Test | Result |
|---|---|---|
| The scheduler's first estimates, or the first downloads | The virtual benchmark with 2 stages of 128 workers and 4 relays each | No: the longest attempt took 60 s, and the mean 41 s. |
| Outliers on untrained weights ask a quorum | The harness at the shape of `home`, with 4 stages of 16 workers | No: 1 flag in five attempts. |
| The first download understates the downlinks, by which audits are paced | The virtual benchmark with 3 stages at a sixteenth of the speed, on seed 1 | Yes: the first four Reduce phases took 52 to 64 s, and the fifth 21 s. |
| The same | That with the true downlinks after the download, as an experiment | They took 25 to 39 s. |

128 downloads share the verifier's 10 Gbit/s, so the median estimate is 26% of the truth. Only a delta corrects it, and the first four attempts precede the first delta.
The first test missed that because it had no middle stage, whose audits need two operands. The cost is about two step times, once, so it is left as it is.
It explains the pattern, but not the whole 216 to 280 s. That run began while another shared its machines, which we could not repeat.

## Questions for several machines

Their processes need about 400 GB, and virtual time charges no processor, so one machine cannot answer the first. The second needs real losses of power, and TCP's backoff.

1. Do 2,048 workers with 204 attackers and four relays a stage commit under the default configuration, evict all attackers and no honest worker,
   and reach 3 times the goodput of 480? Do the slow first attempts recur? That needs 16 machines with 4 cores for the trusted nodes, and 20 with 8 for the workers.
2. Do the promises hold at 16 stages of 30 workers with 48 attackers, when a verifier and the leader are killed, and machines lose power, are partitioned and are destroyed?
   How many step times does each fault cost? That needs 18 machines with 2 cores, one for each verifier, and 5 with 8 for the workers.

## On several machines

Both runs were at `a9d4fa20`, on virtual AMD EPYC machines whose network runs through tunnels. The hypervisor withheld up to 47% of some machines' processor time.
Times are in seconds of the 7B run, which are real seconds divided by 1.6. `cluster.failover_seconds` was the default, 2 real seconds.

    OPTIONS="--machines HOSTS --secret TEXT --new --steps 1000 --set training.overlap_ramp_steps=0 --set local.memory_limit_gib=2000
        --set local.rate_scale=0.00244140625 --set local.worker_gflops=2.2875 --set local.delay_scale=1.6"
    python benchmarks/goodput/multi_machine.py $OPTIONS --index I --run-dir DIR --spread-workers 20 --attack mixed,count=204 \
        --set local.workers_per_stage=128 --set training.microbatch_count=1024 --set local.relays_per_stage=4
    python -m benchmarks.faults.real_machines run DIR RECORD_DIR I $OPTIONS --spread-workers 5 --set local.verifier_count=18 \
        --set local.coordinator_count=3 --attack mixed,count=28 --attack mixed,count=4,start_step=22  # And 30, 38, 46 and 54.

### 2,048 workers

Four attempts were refused, and the fifth committed. All 204 attackers were evicted by step 4, in attempt 8, and no honest worker.
No stage moved because of load, although a hook measured blocks of 2.6 s at the first stage's start, and of up to 3.2 s on a saturated machine.

| Steps | Condition | Step | Goodput against 480 workers |
|---|---|--:|--:|
| 5 to 13 | Stage 3's machine was saturated: it got 63 to 69% of its four cores, and had 370 blocks of over 0.3 s, against at most 29 elsewhere | 21.6 | 2.2 |
| 17 to 32 | We had replaced that machine | 13.8 | 3.4 |

The reference is 11.7 s, from the 20 steps of the other run that had no fault and no active attacker. It had the recorder, 23 clients that polled the status,
and only 28 to 40 evictions yet, so it is no exact control. Three times the goodput holds against any reference of over 10.3 s.

Four cores for a verifier and its four relays were too few to absorb a slow machine, and the slowest stage sets the pace. The replacement was also a test: stage 3 moved to a verifier that had its own stage,
and nothing cascaded. But with 230 workers and without that stage's relays, no step committed in the 90 s before the new machine's return ended the attempt.
It then needed 37 s to load the stage onto its empty disk. A run of this size needs a standby.

### Faults at 16 stages of 30 workers

Lost step times are counted from the last commit before a fault to the eighth after it, or the fifth for the first fault. The table is in [the manual](../docs/performance.md#on-many-machines).
Four attackers started two steps after each of the other faults, and the last four without one. Their cost is 0.9 over eight steps and 2.9 over nine, because commits come in bursts.
The killed leader restarted and won the election within a second, so no standby coordinator led. The destroyed machine was first cut off and lost power, so that its record could be copied.

| Part of a verifier's failover | Seconds |
|---|--:|
| The refusal of the open attempts, which wait for their audits. The stage moves only when none is open | 8 to 15 |
| The standby replays the update logs, on two cores that are not slowed with the links | 8 to 11 |
| The first attempt, on idle links | 27 to 41 |

The last part alone is over two step times. A stage's return costs it again: the leader wants to move the stage back as soon as the old owner is stable,
so it opens one attempt at the substitute, waits for it, and refills the pipeline a second time. Moving a stage before the refused attempts' audits end, and leaving a stage on a standby, are the untried leads.

After a power loss on all machines, the disks and records were merged. `stagewise audit` passed on 62 steps, and the history checker found no violation in 5,036,083 events.
It counts 47 of the attackers, each evicted within 8 attempts, and the ledger has all 48 evictions. The record had 12 GB, mostly parts of uploads, and the check took 8.5 minutes.
No outage was declared, so the check of steps during an outage had nothing to test.

When its stage returned after the partition, one verifier logged uvloop's `RuntimeError` for writes to closed connections. We saw no effect, and did not find the cause.
