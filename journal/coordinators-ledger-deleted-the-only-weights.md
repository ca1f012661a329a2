# A coordinator's later ledger deleted the only weights

Found by an independent model tester of client histories under faults.

**Symptom.** Both holders of a stage returned with old disks, or with an old and an empty one, which exceeds the assumptions of P2.
`backup --allow-outdated` saved their 46 steps until the coordinator started. 45 s later, half of the blobs were deleted, and no step remained.

**Cause.** Verifiers delete the blobs that their ledger no longer names. Only [etcd's ledger](etcd-ledger-deleted-the-only-weights.md) was checked before it reached them.

**Fix.** If no mirror that replies has a candidate's last confirmed record, the candidate applies the same check to its own ledger, against the state of each mirror.

**Reverted part.** A running leader refills such mirrors without an election, unless their machines have rebooted. It was made to end its epoch if a restarted mirror had only a part of the entries that it had acknowledged.
One mirror with a conflicting history could then stop the whole run, as `test_old_disks_conflicting_disks_and_lost_disks` showed. With another machine silent, recovery took 10 to 31 s of virtual time instead of 4 to 11 s.

**Cost.** While the check blocks the election, `rollback` and `evict` have no leader.
`backup --allow-outdated` reads the longest ledger in its directory, so a local run needs `nodes/coordinator-*` moved away first.

**Open.** A verifier's later ledger is adopted without the check, as when a third verifier holds the ledger but not the stage.
An independent model tester of this fix found a second trigger: a running leader refills an empty disk before the old one returns.

**Failed attempt.** The check also ran if only some mirrors were outdated, provided that every verifier had answered the probe. It then blocked that election in the test.
But `backup --allow-outdated` selected the later ledger and failed, and `rollback` has no leader in that state, so neither remedy remained. It would also miss holders that return one at a time. It was reverted.

**Test.** `test_later_ledger_without_blobs_is_not_adopted`, whose cases other than `candidate` are expected to fail.
