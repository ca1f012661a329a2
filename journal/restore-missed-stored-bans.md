# A restore missed bans that had survived, or took another run's

An independent model tester of histories showed the first two on real processes. Earlier model testers had suspected the others.

| Symptom | Cause | Fix |
|---|---|---|
| `resume` skipped the stored bans, and an evicted worker trained again. | It took a copied directory of the lost history for the ledger. | It reads the leader's state. |
| `evict` stored no ban if it reached no verifier. | It stored the bans of an empty state. | The same. |
| A damaged file in `exclusions/` made `evict` and `resume` fail. | Both read every file. | Only `resume` of a restored run refuses, and it names the repair. |
| Evictions in `ledger.sqlite.damaged` were lost. | Only `ledger.sqlite` was read. | Both are read, up to any damage. |
| Another run's rotated event log evicted workers with the same IDs. | Only the first event names the run. | A log counts if that event, its directory's credentials or a commit of the backup identifies it. Otherwise its evictions are listed, and the run starts paused. |
| An event log from before a restore of 0.4.0 evicted a later worker with the same ID. | That release reused IDs. | An eviction that precedes a restored backup's last commit is only listed. |
| A trial of a run with a standby verifier did not start. | `local.verifier_count` had its default. | `restore` sets it. |
| Commands on a backup directory acted on the live run. | It has the run's addresses and secret. | They refuse it. |
| Bundles of a restored copy had the original's name in etcd. | They lacked `copy-id`. | `init` copies it. |

Failing `evict` without a verifier was rejected, because the leader has the state. It costs one download of that state.

**Tests.** `tests/deployment/test_restored_history.py`, and `test_copied_directories_are_a_lower_bound` for the backup directory.

`evict` reads the leader's state to store its ban. A replaced leader could answer that read first, so the command failed after it had evicted.
A coordinator gives the operator its state only under a lease: `test_operator_gets_the_ledger_state_only_under_a_lease`.
