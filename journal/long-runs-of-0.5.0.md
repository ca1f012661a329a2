# The long runs of release 0.5.0

All ran on one busy machine with 32 AMD EPYC cores. Each names its commit, because later fixes of the retests and of the known losses were not measured again.

| Run | Commit | Result |
|---|---|---|
| 480 honest processes with churn | a85cf4b | Stopped after 2,405 of 10,000 steps, because it needed about 10 core-seconds a step. No strike, eviction or starved worker. |
| The same, seed 32 | d1fc3f8 | 10,000 steps in 10,019 attempts, with 212 replaced workers, 2,292 kills, 877 pauses and 5 verifier restarts. No strike, eviction or starved worker. |
| Simulator seeds 20000 to 29999 | 046190f | 14 failures: [one error](replaced-leader-recorded-an-unknown-worker.md), an attacker that rejoined after a timeout of 12 s (22779), and [12 late evictions](#twelve-more-late-evictions) |
| `damage/upload/null_space_*` and `last_steps` | d1fc3f8 | No corrupt commit, and a payload probability of at most 0.008. The 8 steps of `last_steps` evict nobody. |
| `survivor/clean`, `spread_0.001` and `spread_3e-05` | 046190f | Payload probabilities of 0.004, 0.005 and 0.014. The last attack is below the tolerance, and is committed. |
| The demo from an installed package | 046190f | 5 of 5 attackers evicted within 9 attempts, and no honest worker |
| 10,000 simulator seeds | e247549 | 21 failures |
| The attack matrix, without `goodput/*`, `survivor/*` and three cases of `damage/*` | e247549 | See the [threat model](../docs/threat-model.md). |
| 3,349 device faults | 738d5fd | No eviction. The highest strike score was 2.9. |
| The fault matrix | e5a149a | 56 of 56, after [a correction of its scenario](fault-matrix-hid-an-outage.md) |
| Goodput against 0.4.0, on another machine with 32 cores | 2bbbe22 | 61%; see [Performance](../docs/performance.md). At d1fc3f8 it was 56% (331, 321, 315 against 559, 580, 571), on a busy machine. |
| 100 seeds each of `shared-hosts`, `hung-ledger` and `restore`, from 50000 | 91b2e21 | [Four failures](#the-restore-scenario), all in `restore` |
| Default seeds from 50000, stopped after about 200 | 91b2e21 | In seed 50033, the repair of a damaged disk took 8.7 s, in which more than the checker's 40 attempts ended. |
| 3,300 device faults, seeds 41 to 45 | dee837d | No eviction. The highest strike score was 2.9. |
| Default seeds from 70000, stopped after about 3,500 | 1abe9b3 | [Four failures](#seeds-from-70000) |
| Default seeds 70000 to 73299 | dee837d | Three other failures |
| 150 seeds each of `shared-hosts`, `hung-ledger`, `restore` and `tight-disks`, from 80000 | 2afd463 | Two failures in `restore`, neither examined: an eviction after 22 attempts (80041), and a run that stays paused (80048) |
| The tests on 2 cores | 25020f2 | 67 minutes. Three failed for causes that did not depend on the cores, and are fixed. |

## The simulator

- **19 seeds missed P4**, with 21 to 32 attempts. Three had a dead connection after a reboot, which is fixed. In one or two, crashes refused most attempts.
  The other 14 have [five causes](late-evictions-in-the-simulator.md).
- **Seed 7950 reported a lost strike.** A cut-off owner gave a fourth strike for attempt 10, and its successor a fourth one for attempt 11. The second record
  replaced the first. One owner would have counted them once too, since a strike covers two attempts. The checker is unchanged.
- **Seed 9799 lost a stage.** By its log, the holders' copies of step 0 passed the check for a rollback. In the four seconds before the record, the backup's disk was
  damaged, and the owner lost power. Then the owner's disk was erased. The simulator allowed that, because its test of a repair omits retained steps. So two disks were
  lost before the repair, which P2 excludes. But a rollback that checked its target just before its record would have been refused, and kept the eight later steps. It now does so.

### Twelve more late evictions

These are the failures among seeds 20000 to 29999 at 046190f. Their causes are model-labelled, from the order of strikes, refusals and faults in each trace.
Only 25393 was read line by line, and no cause was confirmed by a fix.

| Seeds | Probable cause |
|---|---|
| 23424, 25771, 26620, 27380, 27406, 27635 | A `constant` or `stale` attacker passes shares after a restart, a move or a rollback. |
| 22144 | Three rollbacks, to before the attacker's `start_step` |
| 22225, 25703 | One of three workers is slow or absent, and the attacker forges or withholds its audits. |
| 25393 | The attacker is on a dead connection, while 25 attempts commit in 3.5 s. |
| 24737, 29421 | No strike for 7 or 8 attempts after the stage moved |

### The restore scenario

- **Seed 50069 reports a violation of P1, but the committed result was right.** After the restore, a `stale` attacker with a delay of 8 repeated its own result for the
  same microbatch and weights from the lost history. A trace gave a relative error of exactly 0. The checker counts every altered row as corrupt, and is unchanged.
- In 50041, the run stays paused. The leader changed about when the scenario sent its one `resume`, which it does not repeat. That cause is model-labelled from the log.
- 50029 and 50068 are late evictions, of 25 and 23 attempts, and were not examined.

### Seeds from 70000

- In 70501, an attacker was disconnected for several attempts after its first strike. It then requested a suspension, got no retest, and left after 60 attempts.
- In 71095, a worker got only audits for 26 attempts after one slow reply, and the scenario expects a result sooner. These two causes are model-labelled from the messages.
- The others are late evictions, and were not examined: 72853 and 73087 at 1abe9b3, and 71798, 72875 and 73217 at dee837d.

## A slow downlink after a reconnection

An independent model tester's script expects a commit within 130 s at 0.08 Mbit/s, and still fails. A trace shows no timeout and no disconnection:
one audit request has 1.19 MB, which takes 119 s on that link, and it follows the measurement of the link and the step's hand-offs. This is a cost of sending the results to auditors.
With a limit of 600 s, that step committed after 135 s, and after 98 s without the reconnection.
