# Relays

At 1 Gbit/s, a 7B verifier needs 65 s to send a step's 8.1 GB. Four relays a stage should give 3 times the goodput.
They give 2.7 to 2.8 times in virtual time. Real processes have not confirmed that.

## Bytes

Calculated for a middle stage with `int8` hand-offs, 16 uploads of one bit and four relays, in GB a step. The verifier sends
1.1 of operands, 4.4 for audits, 1.1 of hand-offs, 0.9 of deltas and 0.6 of stored state.

| Design | A relay sends | The verifier sends; receives | Bound of the gain |
|---|--:|--:|--:|
| No relay | | 8.1; 3.5 | 1 |
| Each worker connects to one relay | 2.65 | 0.7; 1.5 | 3.05 |
| **Each worker keeps its verifier, and also connects to every relay** | 1.65 | 1.5; 1.5 | 4.9 |

In the first design, each operand is copied to two other relays for its auditors, and a lost relay disconnects workers.
In the second, one relay holds a contributor's whole share, and sends it to the auditors itself.
Uploads still go to the verifier: a partial sum in bfloat16 has 810 MB, and the four uploads in it have 210 MB.

An end stage also sends its table to the relays. In `home` that is float32, so its verifier would send 2.6 GB, for a bound of 3.1.
We took the verifier's uplink for the limit. It is the downlink, as [measured below](#goodput-at-1-gbits).

## Mechanism

- A payload is its bytes or a `PayloadReference`. Without relays there are no references.
- A relay dials its stage's owner, so it needs no ledger record, and can join a running stage.
- `ExpectRequest` reserves a relayed request's position in the worker's order, and `SkipRequest` releases it.
- Relays decode and measure results. They return rows only for the baseline's few, since in `home` rows exceed the hand-off.
- A relay fetches each delta once, in 16 blocks. If it fails meanwhile, the verifier sends the same request itself, since a skipped one would cost a whole download.
- If a link to a relay fails, the payload passes through the verifiers. A lost relay ends the attempts that use it.

## Blame

A worker is late after 0.3 s, and a relay is lost only after 2 s. The scenario `relay-loss` fails if any worker gets a failure
while only relays have faults. Its delays are the usual ones without their outliers, which make workers late without a fault. Up to 0.6.0 they were a tenth as long.

The first design asked the relays, before each failure, to ping their workers and to finish their fetches.

| Version of that check | Seeds with a blamed worker |
|---|--:|
| The check alone; with cleared sums of delays | 12 of 12; 12 of 12 |
| No deadline while a request waits for operands, and the lower delays | 10 of 30 |
| Gaps in the heartbeat excuse workers; two faults, not three; timed partitions of at least 1 s | 3 of 32; later 2 of 32 |

Both later rows also made the scenario easier. The last failures had three causes.

1. **A check on demand comes too late.** It began at the deadline, and then needed 0.5 s of silence, so a partition of 0.6 s had healed.
   A relay now pings two workers in every 50 ms. Their replies arrive continuously whatever the round trip, so 0.2 s without a byte
   from anybody shows the fault, and no minority can fake it. A failure simply waits 0.4 s for such a report. That removed `CheckRelay`,
   the counts of answers and of closed channels, and the reports of failed fetches, which a held request already covers.
2. **TCP backs off**, so replies stay late for as long again as the outage lasted. The excuse now grows with it.
3. **An honest worker's replies overtook each other, without any fault.** A request that waited behind a relayed one got its reply through
   one more callback than a later request that found no queue. The verifier disconnected the worker for "a reply is out of order".
   We had suspected the deadlines.

The first two together left 2 of 32 seeds, with three faults and partitions from 0.3 s again. With the third, 48 of 48 pass.
With relayed deltas and a check for downloads, 24 of 24 pass, as do 24 of 24 of the scenario `relays`.

One seed in 32 also exceeded the simulator's tolerance against autograd, by 0.056 to 0.067 against 0.05, near step 38. Earlier repetitions without
relays failed likewise. The tolerance was set on short runs, so this scenario got a tenth of the learning rate. The cause was [the head's rounding](restored-checks.md#gradients-against-autograd), and the rate is restored.

A relay that reaches only some of its workers is not excused: that looks like their own links, as it does for a verifier.

## Goodput at 1 Gbit/s

    python -m benchmarks.goodput.virtual --set model.stage_count=3 --set model.layer_count=6 \
        --set local.verifier_mbit=1000 --set local.relays_per_stage=4 --steps 14 --warmup-steps 6

One run for each row, on seed 0, in seconds of the 7B run. Some had 18 steps. The rows were measured over an hour in which the codecs changed:
the first two have `int8` hand-offs and four stages.

| Version | Step | Flow | Gain |
|---|--:|--:|--:|
| No relays, `int8` | 66.3 | 142 | |
| Four relays, `int8` | 29.8 | 29 | 2.2 |
| No relays, `int6` | 53.1 | 70 | |
| Four relays | 26.4 | 25 | 2.0 |
| That with the true downlinks in place of the estimates, as an experiment | 24.2 | 25 | 2.2 |
| Relays also send the deltas | 21.3; 23.2 | 22 | 2.5; 2.3 |
| That with the true downlinks | 17.9 | 10 | 3.0 |
| **Deltas through relays, whose parts measure the downlink** | 18.7; 18.7 | 10 | 2.8 |
| That with shared uploads | 19.9 | 11 | 2.7 |

- **Deltas.** Each commit put 0.9 GB on the verifier's link. Workers answer in order, so every relayed request waited for up to 7 s behind its worker's delta.
- **Downlinks** were measured on that link too, while 30 workers shared it. The median estimate was 13% of the truth, and audits are paced by it.
  Each part of a relayed delta now is a sample. That gives 37%, because a part's time includes the round trip, and it is enough.
- **The limit is what an end stage's verifier receives**: 1.3 GB of uploads and 0.6 GB of its neighbour's update log, which keep its downlink 89% busy. So no
  schedule gains more than 3.1 times. The log gets only one connection's part of the link beside 16 uploads, so steps alternate between 9 and 28 s.
  Pausing the uploads for it was not tried: the workers' uplinks are busy for 12 to 14 s a step themselves. Backups on standbys would remove the log from that link.

Virtual time omits the tables that end stages send to their relays, and the hand-offs that the verifier fetches for one checksum in each attempt.

### Real processes

Three runs of the same shape had four cores of a machine with a load average of 35 to 90. They show that relays work, and not what they gain. No run without relays was completed.

| Speed | Version | Steps | Mean step, s | Note |
|---|---|--:|--:|---|
| 1/8 | Parts of tables of at least 128 KiB | 16 | 39.8 | The cores were saturated. |
| 1/20 | The same, with `quick_start.py` | 8, stopped | 31 | 89 late workers |
| 1/16 | Parts of about one hand-off | 8, stopped | 30 | 67 late workers, and the cores 94% busy |

In the second run, seven workers of the first stage were late together by over 3 s. At that scale a part of a table occupies the link for 2 s, and requests wait behind it.
The third run had the smaller parts, and still many late audits and deltas. We could not separate the load, the hook's optimistic first estimates, and the relays' links as causes.

## 2,048 workers

The question for several machines: do 2,048 workers with 1,024 microbatches and four relays a stage reach 3 times the goodput of 480 workers?
Their processes need about 130 cores and 400 GB at an eighth of the speed, and virtual time charges no processor.

`multi_machine.py --spread-workers 24` ran on 16 machines with 6 cores for the trusted nodes, and 24 with 8 for the workers. Trusted links had 10 Gbit/s.
Each row is one run, in seconds of the 7B run. The two at a sixteenth of the speed shared the machines at first. `cluster.failover_seconds` was 10 such seconds, except in the first row.

| Workers; relays a stage | Speed | Attackers | Mean step | Flow; reduce; prepare | Against 480 |
|---|---|--:|--:|--:|--:|
| 2,048; 4 | 1/8 | 204 | no commit | | |
| 480; 0 | 1/16 | 0 | 9.2 | 23; 11; 2 | |
| 2,048; 4 | 1/8 | 0 | 20.7 | 33; 39; 7 | 1.8 |
| 2,048; 4 | 1/16 | 0 | 13.1 | 23; 23; 3 | 2.8 |

The target is missed. The last row covers ten uneven steps, and a window that begins one step earlier has 15.7 s, or 2.3 times. Its last four attempts took 39 to 41 s, which would be
3.6 times if it lasted. Its first four took 216 to 280 s, nearly all in Reduce, and we did not find the cause. 2,048 workers without relays were not run, so the relays' own gain is unknown.

- **The control process is a limit.** At an eighth of the speed, the first stage's used 90% of a core, and the one worker machine that we sampled had a load of 9 on 8 cores.
  Its cost is per message, so it would be the same at real size: over 10 s a step. The profile is flat. Drawing auditors has 9%, since it sums every worker's backlog.
  Checking deadlines had 6%, since each check read all workers' peaks; that now happens once in a tick, and was not measured again.
- **With attackers and the default `cluster.failover_seconds` of 2, the run collapsed.** Three attempts were refused as usual, and then a verifier was silent for 2 s. The leader changed the placement six times
  in 15 s, to verifiers that were busy already, and 1,196 workers were offline. We stopped it there. [A later entry](overloaded-verifiers.md) has the causes, the fixes and a new run.

## Open

- A worker that opens no channel is served by its verifier, which then fetches its operands. By calculation, three such workers add a quarter to the bytes that limit the step at 1 Gbit/s.
- Newcomers' downloads still use the verifier's link: 30 of them take 7 minutes at 1 Gbit/s.
