# Distant holders blocked an election

Found by an independent model tester of the fix for [etcd's later ledger](etcd-ledger-deleted-the-only-weights.md).

**Symptom.** Five verifiers, of which a stage's live holders had a round trip of 200 ms. The leader failed when only etcd had its last `Commit`.
No coordinator led for 60 s, and `status` advised a restore.

**Cause.** A poll of the mirrors ends soon after a quorum has replied. Only those verifiers were asked for the blobs, so every round omitted the same holders.

**Fix.** All members are asked. The probe ends as soon as every blob is found.

**Failed attempt.** A test that only delayed the requests to the holders of a restarted run also passed without the fix. The test therefore removes their replies from each poll.

**Cost.** If a blob is missing and a verifier is silent, each blocked round lasts up to 5 × `cluster.failover_seconds` longer.

**Test.** `test_etcd_is_adopted_if_only_distant_holders_have_its_blobs`.
