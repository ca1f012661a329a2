# Faults on real machines

## Question

Do the promises hold when unsynced writes are really lost, and TCP really backs off? Neither happens
on loopback, and the simulator only models what we thought of.

## Method

`benchmarks/goodput/multi_machine.py` on six virtual machines with 2 cores each: 6 stages, 10 workers a stage
spread over all machines, 64 microbatches, and six attackers that start at different steps. Two runs
shared the machines: one with SQLite and one coordinator, and one with three coordinators and etcd on
three more machines. A tenth machine polled the status every 30 ms, and logged each reported step with
its hashes and evictions. A power loss killed the processes and dropped their unsynced writes. The
first machine's disk was capped at 400 operations a second during its three power losses, to lengthen
the commits; we did not control the instant, so we cannot say which of them hit one.

| Fault | Seconds without a commit: SQLite | etcd |
|---|---|---|
| Power loss on one verifier's machine | 4 | 4 |
| Power loss on the first coordinator's machine, three times | 19 to 23, until its restart | 3 to 5; it led only the first time |
| Power loss on all nine machines | 27, with the restart | 24 |
| Clocks moved by +3 years, −10 years and −1 hour | None over 2.5 | None over 2.5 |
| One etcd member cut off for 20 s | | None over 2.5 |
| A majority of etcd cut off for 20 s | | 22; the status named etcd |
| One-way partition of a verifier for 20 s | 4, and 7 after healing | 5, and 8 after healing |
| A verifier's machine destroyed | 4 | 4 |
| Its stage's new owner destroyed, 35 s later | 5 | 5 |
| Power loss on the four survivors | 31, with the restart | 26 |

All six attackers were evicted in both runs, and no honest worker. `stagewise audit` passed on the
surviving disks.

## What it found

1. **The stopped run looked one step short.** After a last power loss, the poller had seen steps 463
   and 506, and `audit` counted 462 and 505. The records were on every disk, and a restart would have
   adopted them. But the marker that says "confirmed" was written without fsync, so `export`, `status`
   and `audit` of a stopped run silently used the step before. The leader now syncs the marker before
   it reports, which costs one fsync a record. All other reported hashes matched the ledger.
2. **A healed partition stalled the run again.** When the stage moved back, its neighbour reused a
   connection that was still in TCP's retransmission backoff, and waited for the 30 s idle timeout. A
   verifier now dials anew when a node returns to the placements.

After both fixes, a shorter run on four machines repeated the one-way partition and two power losses
on all of them. No gap followed the healing. After the last power loss, the coordinator's disk held
exactly the last reported step and hash in both runs. A verifier's disk, read alone, can still be one
record behind.

## Power loss in mid-commit

To control the instant, a patch stopped the leader inside the append of one commit, and its machine
then lost power. Three runs on four machines stopped it at three points: with the record sent to the
mirrors but not on its own disk, with the record on its disk but not confirmed, and with the record
confirmed but not yet reported. In each, the poller had not seen the step before the loss. After the
restart the run adopted that same commit, and went on.

`stagewise audit` passes on each machine's directory once the benchmark's `nodes.json` is removed.
With that file present, it takes the directory for a whole run, and reports the other machines' blobs
as missing.

## With the history checker

The runs above only compared reported hashes and evictions. `benchmarks/fault_history.py` runs the
whole checker (journal/history-checker.md). Two pairs of runs on ten machines, of 865 to 1,207 steps
and about a million events each, found no broken promise. They found these:

| Finding | Cause | Fix and gain |
|---|---|---|
| One P1 violation in the first pair | The checker's. A `constant` attacker repeats its first tensor, which is honest, and its share of that step was that one microbatch. The attacker's own record put its first corruption one step later. | The first output of each of its processes counts as honest, and no other. |
| After a one-way partition of the only coordinator's machine, commits resumed 13 s after the coordinator answered again | The verifier on that machine never left the placements, since no record could be appended. So its neighbours kept connections that were in TCP's backoff. The earlier fix covered only a node that returns to the placements. | A verifier dials anew whenever a link probe succeeds after a timeout. The whole gap fell from 32 s to 24 s, for a partition of 18 s and 16 s. |
| The loss of a machine with the leader and a verifier took 6.2 to 6.8 s | Two timeouts in series: the new leader counted the verifier's silence from zero. | It adopts the silence that the other verifiers' probes report. In 42 simulator seeds, the median fell from 6.1 s to 4.2 s. |
| One of those seeds took 15 s | Two standbys split the promises, and each waited the whole request timeout for the dead mirror. | A poll ends 0.5 s after a majority has replied with a rival's promise among them. The longest of the 42 fell to 5.3 s. |

Mistakes in the method: the first outage declarations and archives came from a script that imported
PyTorch and numba. On a loaded machine it took 8 to 18 s to start, and 3 of 5 declarations were lost.
They are now a script without those imports, and `tar`. The logs were on the disk that lost power, and
some came back empty.

## Peer audits, four steps in flight and operator commands

A tester who wrote none of the code repeated the check. The fault matrix had never used the default
compression, so it does now. `benchmarks/faults/operator_commands.py` runs `configure`, `rollback` and
`backup` at random during the faults, and workers move between stages.

`benchmarks/faults/real_machines.py` ran on five virtual machines with 2 cores: 4 stages of 10 workers, 64
microbatches, and 6 or 8 attackers that start at different steps. Each run ended in a power loss or a
kill, after which the disks were merged and audited. etcd was down by then, so its copy was not compared.

| Run | Power losses on all machines, on one | One-way partitions | Lost disks | Operator | Commits | Events |
|---|---|--:|--:|---|--:|--:|
| SQLite, one coordinator | 4, 4 | 4 | 3 | 17 rollbacks, 5 changes of settings, a new verifier | 946 | 783,584 |
| etcd, three coordinators | 3, 1 | 4 | 2 | None: the test's script failed | 534 | 429,714 |
| The same | 5, 1 | 3 | 2 | 11 rollbacks, 18 changes, a new verifier just before a power loss | 1,215 | 1,016,585 |
| That run, restored on the new verifier | 3, 1 | 0 | All, then 1 | A power loss right after `restore` | 189 | |

No run broke a promise. The restored run's history is the earlier one up to the backup, and the new one.

### Faults found

| Fault | Found by | Fix |
|---|---|---|
| **Three workers that sent zeros evicted the honest fourth**, in 16 attempts, and stayed. | Running the replaced P6 test | See below |
| A healthy stage refused an attempt with "no verified live worker". After one late attempt, four commit at once. A worker with two queued deltas got no further one, and then that was every worker. | A harness run in which one uplink slows down. A round trip of 100 ms suffices. | The limit is relative to the stage's median queue. |
| After a partition of the leader's machine, 5 workers moved to its stage of 10, and 4 moved on 13 s later. Its verifier had reported its workers as absent. | The first run | No absence counts while the ledger is stalled. |
| `backup` from a node's bundle could not download from added verifiers, and stored a run file without them. | Reading, then a test | Both follow the ledger. |
| `init` changed the model of a stopped run that it had never reached. | Known | A run with invitations counts as started. Without one it has trained nothing. |
| `restore` said that later settings are undone. New bundles apply them again. | Reading | The message |

Quorum reads do follow the ledger's membership. A test now tries every subset of replies with one old or
empty disk, for five changes of membership, from a run file without the new verifiers.

### Replaced tests

| Replacement | As strict? | Now |
|---|---|---|
| Only attackers left: 2 of 6, in place of 3 of 4 | No. It hid an honest eviction. | 3 of 5 must resume. With 3 of 4, the honest worker must get no strike; alone it cannot resume, since nobody audits it. |
| An upload at a quarter of its rate is abandoned in 2.5 s, in place of 1 s | No. 2.5 s was the old deadline itself. | The delay of the queued parts is predicted, and the limit is 1 s again. |
| P4 counts only attempts with a result of an honest peer | No. A verifier that gave honest workers no tasks would pass. | Every committed attempt counts too. |
| The simulator's reference is float64 | Yes. Both references caught a planted error of 3 × 10⁻⁴ in 5 of 5 seeds. | Kept |

For the hostile majority, a diverged model with a hostile minority looks the same: most workers agree on
violations, and a few send plausible tensors.

| Option | Outcome |
|---|---|
| Any contradiction refutes a violation | Not built. One attacker could evict all workers of a diverged model. |
| A quorum refutes a violation, without a majority | Not built. The closest 11 of 30 reviews agree better than the closest 16, so rounding in a diverged model would be blamed more often. It also protects no honest claim. |
| While a quorum sends violations, those workers have no vote | Chosen. With 3 of 5, all five attacks that were tried ended in three evictions, within 6 refusals of the honest workers' return. |

Its first two versions still gave the honest worker one strike, each in one test run. A dispute can end
before the other attackers' results are flagged, so a reviewer that reproduces a violation now counts as
well. A violation is also recorded with its flag, and an earlier attempt's verdict no longer clears it.

### The checker

It checked evictions but not strikes, although P9 promises none. It did not know the operator's
confirmations, and ignored auditors in an outage. It has all three now.

The first repair of its P4 check exempted only declared outages. The simulator declares none, and one of
300 seeds counted 18 attempts, mostly while no honest peer answered, so 10,000 would have given false alarms.

One P2 violation was the checker's. After a rollback of 390 steps, the status has no recent step, and so no
loss. The hashes matched. Two attackers seemed to last 94 and 106 attempts, because rollbacks took the run
below their `start_step`.

Two P1 violations were the checker's too. A `stale` attacker's upload was right, once because it repeated
a share that the worker had taken over in a refused attempt, and once because `configure` had changed the
codec, which creates a new adversary without a past. The history now has takeovers and new executors.
A third was `noise` on the losses of a sample of one repeated token, whose deviation is zero.

### The repeat after the last fixes

At `5d99b07`, all 56 scenarios passed, and so did a fifth run on five machines, of 3,801 commits.
Its faults began late, so its attackers were already evicted. Two runs with random faults were at `1eab14f`.

That run and one of these two first showed a P6 violation: a task from a verifier that did not own the worker's
stage. The worker had moved right after a commit, and its new stage labelled a shadow share with that
attempt. The checker now accepts exactly that, and both stored histories pass.

The matrix briefly counted all attempts from an attacker's first corrupt result, and showed over 100. With four
steps in flight, one attacker sends results for step 2 before the test stops it until its phase. From their
return, the 24 attackers of two inspected scenarios were evicted within 5 attempts.

The p99 latency under churn was 2.05 times the median at a load average of 126, against 1.40 at 21 to 70 on
earlier code. The two were not timed alternately, so a regression is not ruled out.

### Left as it was then

- Colluders that are alone in a stage commit whatever passes the statistics. Requiring a live quorum would
  close that, but workers that leave stay enrolled, so a small run with churn would stall for good.
- A bundle from before the first start creates an empty ledger after a total loss. No trusted node
  can tell that from a first start ([quorum reads](quorum-reads.md)).
- One of 10 equal workers whose uplink fell to a third or a quarter lengthened the next 60 steps by 50% to
  85%, with or without the predicted delay. The rotation selected it however slow it was.

## Attackers that are active during the faults

A gross attacker lasts about 6 attempts, so in a fast run no fault meets one. Round trips of 60 to 450 ms
slow a step to 1 s, and 24 attackers start 8 steps apart. `real_machines check` now prints the active
attackers of each outage. A fast run with etcd and operator commands shared the five machines.

| Commit | Slow run: commits, recoveries with an attacker | Fast run: the same | Violations |
|---|---|---|--:|
| `89edf4f` | 196, 7 of 7 | 609, 0 of 7 | 0 |
| `55de427`, after the [simulator's two fixes](simulator.md#ten-thousand-seeds) | 86, 2 of 4 | 238, 1 of 4 | 0 |

The disks were merged after a last power loss, so etcd's copy was not compared. The matrix, `random_faults`,
`recovery`, `soak` and the upgrade ran at `89edf4f` only. The fixes change nothing unless a worker with an
unresolved failure is selected for admitted work.

- **Churn.** On an otherwise idle machine, the p99 latency is 1.33 times the median, against 2.05 at a load
  average of 126.
- **Upgrade.** The code of `1b2c2ed` ran a deployment of three verifiers and 14 workers for about 100 steps, with one
  eviction. After the changelog's steps, the hashes, the validation loss and every old setting were equal, the
  evicted worker was refused, the loss continued without a jump, and `audit` and `export` passed. With 4 of 7 workers a stage, it resumed by itself. With 2
  of 7, it stalled until `min_live_workers` was set, as the changelog says. A local run with two evicted
  attackers resumed too.

Left as it is:

- Concurrent attempts can append the same `Eviction` twice: 26 records for 24 workers.
- A worker that fails four times in a minute waits out the longest backoff. The matrix's 14 worker scenarios
  therefore run about 1,000 steps each, and take most of its 34 minutes.
- A verifier's one-way partition cost the slow run 12 to 17 s, against 5 to 8 s in the fast run. The cause was not examined.
