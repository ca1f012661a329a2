# Only the clock ordered two restores

Known from the design of [receipts](two-lost-disks-went-unnoticed.md).

**Symptom.** If the clock of a second restore was behind that of the first, a late receipt of the first stopped the run.

**Fix.** `restore` reads the highest history ID from its sources of evictions: ledgers, etcd, later backups and the operator's stored position.
The next epoch exceeds it. The first version put the ID into the `Restore` record, so two verifiers with different sources had conflicting ledgers.
It is now in a second such record, which comes last.

**What is impossible.** Let restores A and B have clocks 2 and 1, and let no record of the earlier one reach the later. If B came last, A's receipt must be ignored.
If A came last and B's disks have returned, that receipt is the only proof of lost steps. The disks and the receipt are the same bytes in both cases.
The age of a receipt would be a worker's own claim. The stall is the safe choice, so `test_late_receipt_does_not_block_a_second_restore_with_an_earlier_clock` is expected to fail.

**Cost.** Such a restore logs two `restore` events.

**Test.** `test_restore_ranks_above_an_earlier_one_whose_clock_was_ahead`, which writes the position instead of changing a clock.

## The bundles remember the last restore

In the documented procedure, a machine that lost its disk gets a new copy of its bundle, and the operator's directory is elsewhere. So the restore often found no record, although the operator had one.
Each command that sees a restored history now writes its position to the verifiers' bundles, as `last-history.json`. The stall remains only with a bundle that was copied before the earlier restore,
and no ledger or backup of that history. The test has a case without the operator's directory.

Ranking an unused restore above any receipt that arrives was rejected: the disks of an abandoned restore would then silently replace the history that followed it.

`resume` could settle the order, if `my-run` has seen a higher history than the unused restore that it resumes. That was considered, and not built.
The same command on the returned disks of an abandoned restore would outrank the history that followed, and `resume` is what an operator runs on a paused run. It would turn a stall that a second restore repairs into lost steps.

## Two prototypes

Each changed which receipts a mirror accepts. In the virtual cluster, three verifiers ran a restored ledger, and then got a receipt of a higher history.

| Before the receipt, the nodes | Today | Ignore other histories | Ignore them while the mirror has run since its restore |
|---|---|---|---|
| kept running | Stall | Continue | Continue |
| restarted | Stall | Continue | Stall |
| were cut off for an hour | Stall | Continue | Continue |

Each row stands for two runs with the same inputs. In one, this restore came last and its clock was behind, so it should continue. In the other, the operator has since restored the run elsewhere, so continuing forks it and omits confirmed steps and evictions.
The first prototype forks the run when old disks return. The second uses the one fact that is not on a disk, but forks it when replaced machines reconnect, and still stalls after a restart.
Both trade a visible stall under a wrong clock for a silent loss under correct ones, so neither was kept.
