# A coordinator's later ledger deleted the only weights

Found by an independent model tester of client histories under faults.

**Symptom.** Both holders of a stage returned with old disks, or with an old and an empty one, which exceeds the assumptions of P2.
`backup --allow-outdated` saved their 46 steps until the coordinator started. 45 s later, half of the blobs were deleted, and no step remained.

**Cause.** Verifiers delete the blobs that their ledger no longer names. Only [etcd's ledger](etcd-ledger-deleted-the-only-weights.md) was checked before it reached them.

**Fix.**

- If no mirror that replies has a candidate's last confirmed record, the candidate applies the same check to its own ledger, against the state of each mirror.
- A leader that kept running refilled such mirrors without an election, unless their machines had rebooted. It now ends its epoch if a restarted mirror has only a part of the entries that it acknowledged.

**Cost.** An old disk always starts a new epoch. If another machine is silent, that recovery takes 10 to 31 s of virtual time, instead of 4 to 11 s. While the check blocks the election, `rollback` and `evict` have no leader.
`backup --allow-outdated` reads the longest ledger in its directory, so a local run needs `nodes/coordinator-*` moved away first.

**Open.** A verifier's later ledger is adopted without the check, as when a third verifier holds the ledger but not the stage.
An independent model tester of this fix found a second trigger: a running leader refills an empty disk before the old one returns.

**Failed attempt.** The check also ran if only some mirrors were outdated, provided that every verifier had answered the probe. It then blocked that election in the test.
But `backup --allow-outdated` selected the later ledger and failed, and `rollback` has no leader in that state, so neither remedy remained. It would also miss holders that return one at a time. It was reverted.

**Test.** `test_later_ledger_without_blobs_is_not_adopted`, whose `verifier` and `refilled_verifier` cases are expected to fail.
