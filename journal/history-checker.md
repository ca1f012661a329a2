# History checker and fault tests

The audit reads what the trusted nodes wrote, and the simulator replaces sockets, SQLite and the
file system with models. A third check had to judge real processes from the clients' side.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where are messages recorded? | A second frame parser on each connection's bytes, installed by a launcher hook | Calls in the worker's code. They would record what it meant to send, and product code would know of tests. |
| How is P1 judged? | Digests are followed from the sample's tokens through the workers' own inputs and outputs, forward and back | The routes in the ledger. The verifiers write them, and the audit already checks them. |
| How does a fault hit a phase? | The node blocks at that phase's first message until the test has injected the fault | A random delay. The prepare phase and the commit each take about 10 ms, and less than a status poll. |
| How is a partition made? | A loopback proxy for each pair of nodes, which holds back one direction | Network namespaces, which need root and Linux. A packet filter also drops the acknowledgements of the healthy direction, so it is less one-way. |
| How are attackers present during each fault? | Enrolled attackers stay down, and three start just before each fault | Attackers from step 0. They are evicted in about 3 attempts, a second before the first fault. |

## Several machines

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do events survive a power loss? | An `fsync` for each, on another file system than the run | The run's own file system. Its journal commit could save a write that a node forgot to sync. |
| How are two machines' events ordered? | They are not. Times are monotonic and tagged with the machine and its boot, and attempt numbers order the rest. | Estimating the offsets. It needs a time server that survives every fault, and the runs step the clocks. |
| What bounds the age of a loaded detector state? | The highest attempt count that the operator on the same machine had recorded when the process started | The process's start time, which does not compare across a reboot. |
| Who reads the status? | An operator on every machine | One observer. It could not be among the machines that lose power. |
| How are records merged? | All archives are extracted into one directory, which then looks like a local run | A merge format. The same checker and `audit` work unchanged. |

## Faults found

No run lost a committed step, admitted an evicted worker's data or evicted an honest worker. The faults
were in stall reports, deadlines, memory, repair and the reported loss.

| Fault | Found by | Fix |
|---|---|---|
| A refusal for declined results named stage 0, with "0 failed at this stage" | A stage whose workers all decline | `FlowReport` counts microbatches that end without a flag |
| A one-way partition between two verifiers showed as `training` for about 55 s | A proxy test | An unconfirmed `Seal` or an overdue `Prepare` is a stall after 3 s |
| `status` took the first reply, which could come from a replaced leader | Reading | A stalled reply waits 0.25 s for a later epoch |
| A worker could extend its deadlines: trickled replies lowered its measured uplink, and a reply out of order restarted the timer of the oldest request | Reading | The deadline uses at least half the uplink at the attempt's start; a reply out of order closes the connection |
| One abandoned task entered a worker's smoothed overhead with its whole wait, and shrank its share for many steps | Reading | Abandoned tasks count only toward the backoff |
| A verifier whose disk hung answered polls, and was never replaced | Reading | The disk probe has a timeout |
| Three verifiers grew from 682 to 761 MiB over 10,000 steps and 464 reconnections | The soak | A closed connection kept its TLS buffers in a reference cycle until a full garbage collection. It now drops its transport. |
| After a verifier's death a worker slept twice in each retry cycle, and then followed a stale redirect | Recovery took 3.1 to 4.1 s after a kill, and 2.8 to 2.9 s after a pause | A redirect is followed at once |
| With all three workers of the last stage attacking the loss from step 5, stale losses were committed for all 55 steps observed, noise for 31 and a constant for 6. The other 28 combinations of a gross attack, a tensor and a stage committed nothing corrupt. | Stages with only attackers | The loss check covers the first steps too. All three attacks now commit nothing. |
| Two disks that were erased 2 s apart lost 16 route blobs. A commit repairs only the current state, and the rest waited for a pass every 5 s. | `fault_random`, seed 4 | A refusal or a new epoch starts the repair. The benchmark now waits for it before it erases another disk, as the guarantee assumes. |

The first matrix run passed 55 of 56 scenarios. In the other, etcd could not start, because an outgoing
connection had taken its port. The fixture now reserves its ports.

## What the histories did not cover

An independent reading of second opinions, early uploads, the worker's early sum, compressed results and
placement around failed links found no path from a dropped microbatch or an evicted worker to a commit.
But three of these ran in no end-to-end check. Every history used the `tiny` preset, with float32 and no
link emulation. In 30 simulator seeds there were 814 second opinions, no early upload and no early sum.

| Gap | Added |
|---|---|
| Early uploads and early sums | 40 simulator seeds that force both, and two planted bugs |
| Compressed results | A recorded run on emulated links with an eviction in mid-step, and a second pair of runs on ten machines |
| Second opinions were not recorded | An event, two checks, and a planted bug that ignores every ruling |

The first version of the early-sum test waited for one of the simulator's own violations, and 100 seeds
with the planted bug gave none. The checksum keeps a wrong upload out of the commit, and the case is too rare
to evict anyone. The test now requires that no honest upload is refuted.

The benchmark printed a gap of 26 s that was the observer's own power loss: it used the operator with the
most statuses. It now uses the one that saw the most steps.

Disputes had replaced the last stage's slope filter, and colluders confirm each other. So stages with only
attackers were run again: 5 gross attacks on 8 combinations of stage and tensor. 34 committed no attacked
step. The 6 with constant or stale weight gradients committed one, whose uploads are honest by the
definition of those attacks, and then all three attackers were evicted.

## The check of worker protocol 3

The checks at `d9371e9` began with a comparison of the promises and the checker. It had these gaps. The
source was frozen, so the additions are in `tests/promises/supplement.py`. They belong in
`testing/history/`, with version 3 of the history's format.

| Gap | Added |
|---|---|
| P1 knew only the hand-offs of `zeros`, `constant` and `noise`, which are under half of the `mixed` attackers | The composition check runs again without the results of all five attacks, uploads included |
| P4 had no check. The matrix waited up to 300 s for each eviction. | At most 20 attempts with a corrupt tensor. The span from the first one to the eviction is reported too. |
| Gradient products were not recorded | An event, and no request after an eviction |
| A request for a second opinion was recorded, but neither its task nor the reply | An event with the input's digest |
| No message shows a provisional outlier | A hook in the verifier, and a count of the reviewers before each commit |
| Nothing showed whether a history held shadow shares, redirections or simultaneous snapshots | `count_features` |

The counts showed that ordinary histories do not test provisional outliers: 67 runs on one machine had 2.
`test_supplement.py` therefore flags one loss in each step. Its first version flagged that microbatch in all
six cohorts, and none of 28 provisional outliers was committed, probably because another cohort flagged it.
It also has more workers than microbatches, for the shadow shares of idle workers.

No history had a violation: 56 scenarios, 11 runs with random faults, and two runs on ten machines. Three
delays were longer than in earlier runs, and none was investigated:

| Delay | Now | Before |
|---|--:|--:|
| p99 over the median with a departure in each step | 3.37 × in 100 steps | 1.62 × in 1,000 |
| The only coordinator's machine cannot receive for 16 s | 29 s | 22 to 24 s |
| An etcd member returns from a partition, and etcd reports no leader | 6.3 s | at most 4.0 s |

These remain unchecked by a history:

- Compression on several machines. Its last pair of runs was at `fba7d6f`, and had no violation.
- On several machines, the fixes after `d9371e9`, up to `147d5e8`.
- Losses as the attacked tensor, and stages of one worker. `mixed` draws no loss attack. A code review found
  that a lone worker of the last stage can commit gross results, and is not evicted for false losses.
- The reviewers of an outlier are counted for each version of the weights, because `Repeat` names no attempt.
  The quorum is computed from the contributors, so it is a lower bound.
- Products in place of an upload on a very slow link. `test_slow_links.py` runs them without a recorder.

## Tests that had been changed after a failure

| Change | Finding | Now |
|---|---|---|
| The first output of a `constant` attacker counts as honest | It is honest, so the exemption is needed. It is too wide by one row if that first reply is lost. Withholding it after any unanswered task would give false alarms when a task is lost before it runs. | Kept. The two runs that counted it never used it. |
| A doubled gradient at the last stage needs a strike only at 2 bits | No regression: at 1 bit and step 24, 0.1.0 gave a strike in 9 of 20 attempts, and the present code in 7. Both convict within 4. | At 1 bit, every attempt must be rejected, and the fourth must convict. |
| The clipping tests skipped the first uploads | The allowance is a real loss: the first hostile tensor is scaled by 0.70, where 0.1.0 had 0.044. But only one upload is affected, and one test skipped two. | Every upload is bounded. The history test runs as before, with the allowance set to 0. |
| The bias test moved from 12% to 7% | Stricter, since 12% is now rejected at once. | It has both sizes. |

## One checker, with peer audits and several steps in flight

There were three checkers: this one, the simulator's own, and a supplement for second opinions. Each
needed the data cursor and the weight versions of overlapped steps. The simulator now records the same
events as real processes, and calls the same `find_violations`. It keeps only the checks that need its
disks or a node's memory. The recording on several machines, with its per-event `fsync` and clock IDs,
was deleted together with its figures; `git log -- benchmarks/fault_history.py` has it.

| Fault | Found by | Fix |
|---|---|---|
| A verifier whose mirror lagged got `Prepare` before the previous `Commit`, and applied the step to the state before it. The commit lost a step, and its updates could not be replayed. Only `Plan` had waited for the ledger, which sufficed at depth 1. | 4 of the first 80 seeds with depths up to 4 | `Prepare` and `Abort` name a ledger length too |
| A verifier that rebooted with an append in flight stayed out of the ledger until a keepalive found the dead connection | 2 of 600 seeds | A reset poll drops every channel to that verifier |
| A cancelled `Reduce` left an unretrieved exception in a shielded `gather` | 3 of 60 seeds | It waits for each task without a shield |
| A shielded shadow share outlived its stage | Reading | It belongs to the link's task group, which a disconnection does not cancel |
| An attacker that was the only other auditor made the status say `diverged` | 2 of 60 seeds | Suspects alone establish no divergence, and do not end the search for an auditor |
| After a failover, attempt numbers fell, so one late shadow share could count several strikes | Reading | The detector's attempt number never falls |
| `audit` accepted any staleness | Reading | The ledger requires less than `training.max_steps_in_flight` |
| Five newcomers at 1 Mbit/s tripled a step, from 0.15 to 0.49 virtual seconds (hidden size 64) | A new test | See below |

The last had three causes. Only the delta counted as a worker's download, although its audits are
twice as large there. The limit followed the last flow, which slow workers themselves lengthen. And a
7 KB delta measured a 1 Gbit/s link at 0.7 MB/s. Fixing the first two left 0.44 s. With short samples as
lower bounds, the test passes at 1 and 2 Mbit/s. Before these fixes, newcomers at 4 Mbit/s made a step
35% longer; their transfers are within the 50 ms that exclude no worker. Through the real commands, at
hidden size 256, the mean step was 0.206 s before five such workers joined, and 0.199 to 0.203 s in the
90 s after. The longest was 0.36 s.

Wrong guesses and changed tests:

- Requests that end because a stage is unloaded give no lasting failure: that detector is discarded,
  and the next is loaded from the ledger.
- A stage of three workers with an attacker and an outage now stalls, by design. The simulator requires
  commits only while two honest workers remain.
- Three equal attackers among four workers are no longer evicted, since they reproduce each other's
  results. The run showed `diverged`, and did not resume when the one honest worker returned. The test
  now has two attackers among six enrolled workers.
- An upload at a quarter of its planned rate is abandoned after 2.4 s by the delay budget. The rule
  that this replaced took under 1 s.

An independent check [rejected the last two replacements](real-machine-faults.md#replaced-tests).
