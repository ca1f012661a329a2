# Fault checks on real processes after the change to hash audits

A model that had not written the code compared what clients sent and received with the ledger, while nodes failed under load.
Other jobs loaded the machine throughout, so no time here is the product's best.

## Random faults with operator commands

Each machine was a network namespace. Three stages had five honest workers each and a stream of attackers. Operators ran `pause`, `configure`, `rollback`,
`evict`, `revoke`, `checkpoint pin`, `export` and `backup` at once. The episodes included relays' faults, added and removed verifiers, rotations, restores and new phases.
The checker required an honest result with another worker's equal digest for each hand-off, upload and loss of each commit.

Four runs at `5fe08d82` and four at `73e0ca7f` or `be365393` had no violation. No gross attacker was corrupt in more than 6 attempts of the latter.
A further run found that [a relay exited](connected-nodes-knew-only-removed-verifiers.md). None lost a record or gave a wrong answer.

The checker's own first reports were wrong. A worker with only held-out samples is not among a commit's contributors. The worker that
answers the test of known losses is among its auditors. A failed event log reopens only after 30 s.

At `73e0ca7f`, a separate NumPy optimizer reproduced all 561 commits of a run with 19 verifier and disk faults, and 16 power losses with unsynced writes discarded lost nothing.

## The fault matrix

All 56 scenarios passed: three at `73e0ca7f`, and the others at `be365393`. The [manual](../docs/guarantees.md#measurements) has the times.
They are longer than those of release 0.5.0, which were taken at about half the load. The two were not run alternately, so the cause is not known.

| Longest time between commits, s | Restart | Kill | Pause | Partition | Inbound blocked | Outbound blocked | Erased disk |
|---|--:|--:|--:|--:|--:|--:|--:|
| Worker | 0.9 | 1.1 | 1.3 | 0.9 | 1.9 | 1.1 | 1.0 |
| Verifier | 2.5 | 5.3 | 5.6 | 5.3 | 6.4 | 5.5 | 2.4 |
| The only coordinator, out for 6 s unless restarted | 2.1 | 7.3 | 6.6 | 6.2 | 6.2 | 6.4 | 2.1 |
| Leader of three, with etcd | 1.4 | 3.3 | 3.4 | 3.4 | 4.2 | 3.0 | 1.9 |
| Standby | 1.3 | 1.1 | 1.1 | 0.7 | 1.2 | 0.9 | 0.9 |
| etcd member | 1.4 | 2.6 | 3.6 | 1.3 | 1.2 | 1.2 | 3.1 |

That table is of 0.5.0. Two outliers of the new one were repeated at a load average of about 100 or less:

| Scenario | First run, s | Repetitions, s |
|---|--:|--:|
| `etcd-standby-block_outbound` | 10.4 | 0.8 |
| `etcd-leader-partition` | 12.0 | 11.4, 5.0, 4.7, 4.4 |

The leader's 11 to 12 s are unexplained. Only the three short runs kept their logs.

A second script measured 3 stages of 6 workers without attackers, twice for each fault. The longest time between commits was 2.7 to 4.4 s after a verifier
was killed or paused, 2.8 to 3.7 s after the leader was, and 0.5 to 0.7 s after a third of the workers were. Without a fault it was 0.6 s.

## The longer gaps came from the load

Release 0.5.0 and `881eede5` later ran alternately on an otherwise idle machine with 32 cores, three times each, with four scenarios at once.

| Longest time between commits, s | 0.5.0 | `881eede5` |
|---|---|---|
| `etcd-leader-partition` | 3.0, 2.8, 2.6 | 3.3, 3.2, 3.2 |
| `etcd-leader-kill` | 2.8, 2.8, 3.0 | 3.1, 3.3, 3.3 |
| `etcd-verifier-kill` | 3.6, 3.7, 3.4 | 3.9, 3.9, 3.8 |
| `etcd-worker-partition` | 0.8, 0.5, 0.5 | 0.8, 0.7, 0.9 |

The gaps have grown by about 0.3 s, and not to 12 s. The later code repeats each microbatch on ten peers, which probably explains that. Release 0.6.0 itself was not in this comparison.
