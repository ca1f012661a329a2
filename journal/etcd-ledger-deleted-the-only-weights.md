# etcd's later ledger deleted the only weights

Suspected by an independent model reviewer, and reproduced on real processes with etcd.

**Symptom.** A local run was copied at step 5 and trained on. The copy was then written over it, adopted etcd's ledger of 27 steps, and stalled without their blobs.
Verifiers delete the blobs that such a ledger does not name. Old disks of all nodes had the same effect.

**Cause.** An election adopted any later ledger from etcd, which has no blobs. And a copy from during the last launch had that launch's [marker](copy-of-a-local-run-controlled-the-original.md), so it kept the original's keys.

**Fix.**

- Before it adopts etcd's ledger, a coordinator asks the verifiers for its new blobs. If they lack one, the run stalls and `status` names the repair.
  `backup --allow-outdated` saves that step.
- A launch renews the marker when it ends, so the copy gets its own keys and continues. If the launcher was killed, the first rule applies.

The ledger is adopted without its blobs only if all verifiers reply, and lack one of the earlier step too. The first version took a silent holder for such proof,
as an independent model tester showed (`test_etcd_is_not_adopted_while_the_holders_of_the_weights_are_down`).

**Rejected.** Suspending the garbage collection would keep blobs that no ledger names, so no command could load them. New keys for every launch would lose etcd's copy of the ledger.

**Cost.** An election that finds etcd ahead makes one more round of requests, and reads the additional records twice.
If only etcd has the last commit, and both holders of a stage are down, no coordinator leads until one returns.

**Limit.** A later ledger on a verifier is adopted without this check, unlike [a coordinator's](coordinators-ledger-deleted-the-only-weights.md). It needs old disks on both holders of a stage, which exceeds the assumptions of P2.

**Tests.** `test_old_disks_keep_their_weights_if_no_verifier_has_those_of_etcd` and `test_saved_copy_that_overwrites_its_original_continues_from_its_own_step`.
`test_saved_copy_that_overwrites_its_original_in_place_has_another_id` now ends the launch before it overwrites. Without that, the copy keeps its ID, and the first of these tests applies.
