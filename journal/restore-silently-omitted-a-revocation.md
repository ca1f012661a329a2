# A second restore silently omitted a revocation

Found by a model tester, on separate processes.

**Symptom.** A worker joined between two backups. After a restore of the earlier one, the operator revoked its invitation to ban it. After a restore of the later one, it committed again, and no command said so.

**Cause.** [Such a revocation is omitted on purpose](later-revocation-evicted-a-restored-worker.md), because `revoke --label` would evict honest workers. Nothing reported the omission.

**Fix.** `restore` and `resume` name each such worker, with the `evict` command. As with any warning of `restore`, a local run then starts paused too.

That left the worker in the run. [`resume` now stops](revoked-worker-returned-after-two-restores.md), and that entry names the test.
