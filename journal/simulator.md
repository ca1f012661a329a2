# Simulator

Fault tests on real processes take a minute each, cannot stop between two chosen writes, and do not
replay. The simulator has to run thousands of fault schedules on the code that ships.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| What runs? | The nodes' coroutines, on a virtual-time loop behind `Host` | Only pure state machines. Most bugs below were in the shell around them. |
| How does a process crash? | Its effects are refused from that instant, and its tasks are then cancelled | Dropping its tasks. The garbage collector would run their `finally` blocks at arbitrary times. |
| Which model? | A real one of hidden size 16, with the real detector | Fake tensors. P1 is a statement about arithmetic, and only a reference step can judge it. |
| Which reference? | One step from the previous committed state, tolerance 1e-4 | A whole reference run. AdamW amplifies rounding, so it needs a loose tolerance. |
| When does a fault strike? | A few effects after a chosen message or write | At a random time, which seldom falls between an append and its confirmation. |

A seed takes about 1.0 CPU-s, and has about 10 commits and 3,300 messages. The profile is flat: the
workers' arithmetic is 16% and the checkers are 9%.

## Bugs that it found

| Bug | Rate | Fix |
|---|---|---|
| A worker that learned of its eviction while probing for a new owner raised an `ExceptionGroup` | 2 of 200 seeds | The probe ends the session |
| When all workers of a stage lost power in mid-attempt, the status showed `training` for over 20 s | 1 of 400 | An open attempt reports overdue workers |
| A verifier with a full disk never learned that its stage had moved, and kept the workers for good | 2 of 300 | `Progress.has_leader` makes workers ask another verifier |
| An eviction before the first attempt left its stage below `min_workers_per_stage` for good | 1 of 300 | An evicted worker [counts toward the minimum](eviction-lifted-the-start-threshold.md) |
| A damaged ledger entry before the saved checkpoint was never noticed | 9 of 600 | A background scrub of the log |
| An old disk in a bare majority forked the ledger, with standbys and without etcd | 7 of 100 directed seeds | That configuration waits for one more mirror |
| Honest first-stage uploads had their embedding gradient clipped to 0.5 to 0.8 | 9 in 2,063 commits | The embedding has a wider limit, and seeds 0 to 249 clip nothing |

The fork was a known trade-off for availability, which 1,500 random seeds never reached. The fix has
a price: three verifiers with standbys and no etcd stall if one is down while another rejoins.

The first fix was incomplete. It still ended the wait for a sole coordinator, whose log was taken to
be a complete copy. The simulator gives every node its own disk, but a deployment may put the
coordinator on a verifier's machine. A directed test that restored both from one old image forked the
ledger with 3 and with 5 verifiers. The wait now has no limit when the two share a host.

## What did not work

- The first 400 seeds found one bug. Shrinking the chunk sizes and the checkpoint interval, and
  giving each seed a subset of the faults, found three more in the next 300.
- Random schedules are weak on the election. A planted stale leader's commit took 107 seeds, and a
  planted vote of an empty mirror was not caught in 100. A directed episode catches the second in 18
  of 100, so it is now one of the episodes. The tests use directed schedules for both.
- One planted strike for each timeout never convicted anyone in 200 seeds, because a run is short.
  The planted bug now gives ten.

## Mistakes in the simulator

Each of these failed seeds, and each was corrected in the simulator.

- The reference ignored the detector's clipping. It now applies the same factors to its own
  gradients, so a corrupted upload still fails the comparison. That alone would accept a detector
  that clips every honest upload, so the test seeds also require that none is clipped.
- Constant and noisy *losses* were committed near step 0, with the step's loss off by 0.1%. No
  checksum covers the loss, so this is a real detection limit. The scenarios attack the loss only
  with zeros, non-finite values and scaling. With both attacks restored on the final detector, 7 of
  seeds 0 to 200 still commit a wrong loss, at steps 2 to 5 and off by 0.06% to 0.25%.
- "Repaired" required a standby to hold the newest record at the instant of the leader's report.
- Two slowdowns of one machine multiplied, and a delay of minutes outlasted the fault.
- A worker that omitted its own `Ready` was expected to recover without a restart. The restart
  would also hide a verifier that waits for such a worker, so a directed test requires commits first.
- The outage of "one" machine began while another verifier had restarted but not yet rejoined.
- The checker assumed that every confirmed record is reported. Once the leader stored its
  confirmation first, a full disk or a crash could come between the two. A stored confirmation now
  counts as a report, since the offline tools show it.

## A false alarm from overlapping power losses

One seed in 2,400 reported a commit while a stage had no worker. The trace showed the stopped workers
sending `Hello`. Two power losses had overlapped, and the second heal had scheduled delayed restarts for
machines that already ran. These fired during the next episode. A delayed restart now ends only the outage
for which it was scheduled.

## A false loss after a large ordinary update

One seed in 2,400 committed the loss of a `constant` attacker, at step 4. The loss baseline had just been
made to lapse when the median weight moves by over 0.25, as in a spike. But with a short warm-up, ordinary
steps at a rate of 0.003 move it by 0.23 to 0.30, so no loss rule applied. The limit is now 0.5 while the
logits are nearly uniform. The first version of its test also passed without the fix: an honest attempt
before the attack had already moved the baseline to the new weights.

## Ten thousand seeds

A comparison of the promises with the checks found these gaps:

| Gap | Now |
|---|---|
| P4 counted only attempts with a result of the attacker, so one that got no task passed. | Each seed ends by requiring every eviction within 20 attempts, all counted. |
| An evicted worker's audit counted. | It does not. |
| A strike before an attack's `start_step` passed. | It is a violation. |
| Nothing checked that strikes survive. | An announced strike must be durable, and the next must add to it. |
| A stalled stage had no worker at all. | It may keep a third of them, attackers first. Some stages have 6 workers and 2 attackers. |
| No `int1` deltas, no factor of exactly 2, no drift. | Seeds draw them. |

They found three faults in the product, in 7,800 seeds before `89edf4f` and 10,000 at it:

| Fault | Seeds | Fix |
|---|---|---|
| The operator evicted a microbatch's only auditor. `Prepare` left it out of `auditors`, so the ledger accepted the commit. | 2 of 1,400 | The commit names it, and is refused. |
| After an outage of a whole stage, every worker needed a shadow share, so all were selected, and a selected worker gets none. The backoff was off for good. A suspect with a tiny share had 3 strikes after 23 attempts. | 1 of 10,000 | An accepted share resolves an earlier failure. |
| In that state, a suspect in a stage of three withheld its backward passes. The peer that continued them became a claimant, one reviewer was no quorum, and every attempt was refused. | 1 of 10,000 | Suspects are selected last. The previous fix alone did not help, since no share was accepted. |

The other failures were errors of the checks. The second and the last three corrections loosen them.

| False alarm | Correction |
|---|---|
| A damaged entry counted as repaired, because an equal `Assignment` had another index. | Entries are compared by index. |
| 43 attacked attempts, while one of the attacker's two peers sent malformed frames. | A refused attempt counts if two honest peers answered, not one. |
| The new deadline ran while the attacker was starting, or had not noticed a dead connection. | It starts at the attacker's first result after the faults, which is due within 40 attempts. |
| A strike was in a commit's detector state, but had no `Strikes` record (5 of 10,000). | Loaded states count. |
| A disk delay of 12.7 s, or a delayed restart, outlasted its fault by 40 attempts (2 of 10,000). | Waits start when those end. The traces of 40 passing seeds did not change. |

With the corrected checks on `89edf4f`, these seven seeds pass, and the two with faults of the product still fail.

| Commit | Seeds | Failures |
|---|--:|---|
| `55de427`, with both fixes | 7,468 | None. A batch of 2,532 more was stopped before its end, and had reported none. |
| `417b70f`, which merges consecutive strikes | 2,000 | Seed 11089, below. The strike rule had to accept merges first: 15 of 500 seeds failed it, and now pass. |
| `efe1236`, the release | 10,005 | None |

Seed 11089 is in [its own entry](dead-connection-after-reboots.md): the leader waited on a dead connection.
