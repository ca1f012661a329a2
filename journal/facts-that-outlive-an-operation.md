# The facts that must outlive an operation

Model testers lost data only where two commands met. Each command had its own idea of what to keep, so this table states it once.
A number names the cell's test, below.

| Fact | Restore | Rollback | Removal | Rotation | Next phase |
|---|---|---|---|---|---|
| Steps | The backup's last (1, 2) | Up to the target (1, 3) | All, on two other machines (1, 4) | All (1, 5) | The last one's weights (6) |
| Pins | The backup's, and later ones of steps to come; not those that it omits (1, 7, 8, 9) | All (1, 7) | All (1) | All (1) | None. They stay in the ended run (no test) |
| Evictions | All of which a record survives, also in later phases (1, 10, 11, 12) | All (1, 3) | All (1) | All (1, 5) | All (6, 13) |
| Revocations | Likewise (1, 10) | All (1) | All (1) | All, and every unused invitation (1, 5) | All (13) |
| Members | Those that a ledger accepted (1, 14) | The same (1) | Without the removed one (1, 4) | The ledger's (1, 14) | The ledger's (14) |
| Data periods | The backup's (1, 15) | Cut at the target (1, 16) | All (1) | All (1) | As the lineage (17) |
| The end of the run | It stays ended, with the latest successor that either phase shows, except in a trial copy (11, 18) | Refused (no test) | Kept (no test) | Refused | Sets it (6) |

1. `test_operation_changes_only_its_own_facts`, on the ledger's state. A rotation is only a new epoch there.
2. `test_deployment_continues_from_a_slow_backup_of_a_live_run`
3. `test_rollback_restores_the_training_state_and_keeps_evictions`
4. `test_removed_verifiers_no_longer_count_toward_the_quorum`, and `tests/deployment/test_second_copies.py`
5. `test_rotation_excludes_all_old_keys_and_enrolled_workers_continue`
6. `test_running_workers_follow_through_two_phases_and_an_evicted_one_stays_out`
7. `test_pin_outlasts_retention_rollback_lost_machines_and_a_restore`
8. `test_later_pin_is_carried_over`
9. `test_restored_run_does_not_retain_a_pinned_step_that_its_backup_omits`
10. `test_bans_are_carried_over_from_a_survivor`
11. `test_ended_run_stays_ended_and_gets_the_evictions_of_its_successor`
12. `test_invitation_of_an_evicted_newcomer_stays_used`
13. `test_no_phase_is_a_way_back_for_an_evicted_key_or_a_revoked_invitation`
14. `tests/deployment/test_accepted_members.py`
15. `test_backup_and_restore_keep_the_data_of_earlier_runs`
16. `test_rollback_restores_the_held_out_part_that_a_revision_trained_on`
17. `test_derived_run_knows_the_data_of_all_earlier_runs`
18. `tests/deployment/test_successor_sources.py`

## Who carries them

A rollback, a removal and a rotation continue one ledger, so a fact survives unless their record changes it. Only two operations copy facts:

- A restore, in `list_carried_records`. It applies each record to a copy of the state, so it cannot write an invalid ledger. The copy takes 4 ms with 480 workers, and 88 ms with 10,000. `resume` takes its bans from the same two functions.
- A next phase, in `create_inheritance`.

One function for both was rejected. A restore adds the difference between two histories as records, and a phase stores one state in its first record.

A restore into a new directory could not be repeated after a kill during its first writes, or between the ledgers of two verifiers. Both were found by reading the code.
It now completes the directory, and sets aside ledgers that no epoch has followed (`test_interrupted_restore_can_be_repeated`).

## What a restore cannot carry

- **An eviction or a revocation that no surviving disk has.** The operator's directory used to get the detector's evictions only with the next `evict` or `revoke`.
  Now each `status` that shows a new one stores it, from the leader or the verifiers, at the cost of one download of the state (`test_eviction_that_only_status_has_seen_outlives_the_loss_of_all_nodes`).
  Of a later one, only the evicted worker knows. The run therefore starts paused, and
  `test_eviction_without_a_surviving_record_outlives_a_restore` is expected to fail.
  No `restore` can pass it: its inputs are the same, bit for bit, as in a run that lost its disks just before the eviction, where that worker must stay.
  A fix needs a further copy of each eviction before it takes effect. etcd is one. Honest workers could be another, in their receipts, as below.
- **The files of a step that was pinned and reached after the backup.** The pin applies to the step when it is trained again, if a later ledger or backup survives.
- **Trust,** on purpose. No source shows that it has every withdrawal, and a trusted worker can commit forgeries.
- **The use of an invitation after the backup,** on purpose. Its worker needs it to enrol again.

### Bans in the workers' receipts

This was designed, and only the prototype below was built. No wait is needed: while at most a third of a stage is hostile, each step needs an honest worker, and a verifier can admit that one only once the ledger has the bans of its receipt.

- A ban must name an invitation, of 12 bytes, because the backup may lack the worker. A receipt has at most 160 bytes, and is overwritten each second without a sync, so it must fit one sector.
  Even in binary, that leaves room for about 29 bans. A run of 480 workers with a hostile tenth evicts 48, and one `revoke` can have 10,000 IDs. Attackers could push a ban out with further evictions.
- All bans therefore need a second, synced file on each worker, a message that fills it, and an upload in parts, because a worker's frames are limited to 8 KiB.
- The tag needs a key that outlasts a rotation. Otherwise a rotation after the loss of the machines would discard the bans. With such a key, a stolen bundle could evict any worker after any later restore.
- An eviction in the last second before the loss, or while no honest worker is connected, still has no copy. The test is of that kind, so it would still fail.

#### A prototype with a bitmap

A later prototype avoided the 12 bytes a ban. Each receipt had one bit for each enrolment, in order, and a restored verifier refused the keys whose bits any receipt of an earlier history had set.
It ran on separate processes, once for each case, with one verifier, an honest worker, an evicted one and a quorum of one. No ledger survived.

| Case | The evicted worker |
|---|---|
| The honest worker rejoins first | Refused |
| The evicted worker rejoins first | Commits |
| The honest worker was offline during the eviction | Commits |
| The evicted worker had joined after the backup | Commits, because the backup cannot map its bit to a key |
| The credentials were rotated before the restore | Commits, because the receipt's tag no longer verifies |

A receipt of a restored run grew from 126 bytes to 185 with 480 enrolments, and to 382 with 2,048. The limit is 160.
The second case needs the default quorum and a real eviction record, and the last two need the larger design above. The prototype was not kept.

The third case has no fix. The backup, the bundles and the honest worker's files then precede the eviction, so they are the same with and without it, and the evicted worker can present its earlier files.
Any rule that reads them admits the worker in both runs or in neither. Refusing every worker until the operator decides is the purpose of the pause after a restore.
The only other way is to delay each eviction until further machines have stored it. Those could be lost too, and a stage whose honest workers are offline could then evict nobody.
