# A second restore silently omitted a revocation

Found by a model tester, on separate processes.

**Symptom.** A worker joined between two backups. After a restore of the earlier one, the operator revoked its invitation to ban it. After a restore of the later one, it committed again, and no command said so.

**Cause.** [Such a revocation is omitted on purpose](later-revocation-evicted-a-restored-worker.md), because `revoke --label` would evict honest workers. Nothing reported the omission.

**Fix.** `restore` and `resume` name each such worker, with the `evict` command. As with any warning of `restore`, a local run then starts paused too.

**Not built.** The ledger does not record whether a revocation was meant as a ban, so the worker stays enrolled until the operator evicts it. An eviction is permanent, so it is the worse guess.
`resume` does not stop for it, because no command could confirm an honest worker. It repeats the warning each time.

**Cost.** `resume` of a restored run reads the stored bans twice more. Not timed.

**Test.** `test_restore_and_resume_name_the_worker_of_an_omitted_revocation` in `tests/deployment/test_later_restores.py`.
