# Restarted disks need evidence from outside

## Problem

Two cases elected an outdated ledger, called it current, and let an evicted volunteer enrol again: [an old and an empty disk](two-lost-disks-went-unnoticed.md),
and [the first machine of a run that had grown](added-verifiers-were-not-found.md). The second needs only one old disk, so it broke P2 and P3 within their assumptions.

Both have one cause. A receipt could stop a run, but none was needed to start it. The earlier entry argued that waiting proves nothing, because a newcomer has no receipt.
That overlooked that the old ledger names its workers, and that those who continued have later receipts.

## Design

If the restarted and the missing mirrors are a quorum, an election needs the receipts of most workers of the last step, the operator's receipt, an etcd on other
machines, or coordinators that have all kept running. `storage/completeness.py` has this rule and the rule for one old disk, for elections and for commands.

| Rejected | Why |
|---|---|
| New credentials when a run grows | The old disk has the old credentials, and so do all invitations. |
| Elect, and then hold back commits | The new `Epoch` already forks the ledger. |
| Wait only if a disk is empty, or the run has one machine | Two old disks look like intact ones. |
| Any one worker | A hostile one keeps an old receipt. An evicted one has a motive. |
| Most enrolled workers | Volunteers leave, so an old run would never have enough. |
| A timeout | It restores the silent loss. |
| Only `resume` counts as the operator's word | Safer against an old `my-run`, but each paused or finished run would need it after a restart. |

A presented receipt counts for a minute, and only until the mirror next hears a leader. Otherwise one from before the loss would vouch.
etcd is judged before it is refilled. An `Epoch` that changes the verifiers advances the receipts, so the operator's always shows that a run has grown by `configure`.

A local run is exempt, because its workers and its operator are on the same disk. So is a ledger from before 0.5.0, of which no receipt exists.

The same evidence ends [the stall beside a possibly replaced machine](replaced-machine-forked-the-ledger.md). The leader steps down there, because
workers present receipts only while they see no leader. On real processes, in one run, steps committed 12.6 s after the old disk started.

## Cost after an ordinary power loss

`python -m benchmarks.faults.power_loss --repeats 1`, alternating with release 0.5.0: three verifiers and four workers on loopback, killed for 5 s, on 5 of 32
AMD EPYC cores at a load average of 25. Seconds from the start of the processes to a commit:

| | 0.5.0 | With the rule |
|---|--:|--:|
| The workers keep running | 4.7, 4.7, 6.1 | 4.7, 5.1, 5.4 |
| The workers restart too | 5.8, 5.2, 6.7 | 6.3, 6.5, 6.3 |

The medians rise by 0.4 and 0.5 s, which is within the spread. A step needs the workers anyway.

The real cost is elsewhere. If half of the last step's workers never return, the run waits for one command of the operator, although newcomers could train.
In 195 new seeds of five simulator scenarios, that was never needed.

## Wrong guesses

- An operator's position of a later restore first gave no evidence at all. After an abandoned restore, the original disks then stalled, as
  `test_restore_that_was_never_resumed_does_not_stop_the_original` showed. Such a position has no records, and counts.
- The first test of a grown run's receipt used `configure`, and passed without the fix. It now sends only the addition.

## What remains

A receipt proves only what its owner saw. An old `my-run`, or a majority of workers that saw nothing later, vouches for old disks, and only a later receipt then stops the run.
That state equals a power loss in every reachable byte. The same holds for disks from before 0.5.0, or from before a restore's first start.

## Not built: a random history ID for each restore

It would end [the stall after a restore with an earlier clock](restores-were-ordered-by-the-clock.md) only if receipts of an unknown history were ignored.
The new rule makes that safer, because they would not vouch either. But once an old `my-run` had vouched for the disks of an earlier restore, no worker could stop the fork any more,
whereas today one can. That trades a visible stall under a wrong clock for a silent loss under correct ones.
`test_restore_discards_the_receipts_of_earlier_histories_only` requires the opposite answer for the same inputs. The known issue stays.

## Tests

`tests/storage/test_completeness.py`, `tests/deployment/test_restart_receipts.py`, `test_old_and_empty_disk_are_noticed_without_a_worker` and
`test_coordinator_on_a_running_verifiers_machine_refills_an_old_disk`, which gained workers. The other virtual clusters run without the rule, so that receipts hide no bug in the rules for one disk.
