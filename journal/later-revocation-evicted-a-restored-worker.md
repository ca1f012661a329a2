# A revocation after one restore evicted honest workers in the next

Suspected by a model tester from reading the code, and reproduced on separate processes.

**Symptom.** After the restore of an older backup, `revoke --label` revoked an invitation that looked unused. The restore of a newer backup then evicted the worker that had used it.

**Cause.** A restore evicts each worker whose invitation is revoked, because it may have joined while an earlier restore had forgotten the revocation. Nothing said which came first.

**Fix.** Stored bans name their history. [Worker IDs start at the history's ID](restore-repeats-worker-ids.md), so a lower one enrolled before the revocation, which then does not apply. Evictions always apply.
Files of earlier releases name no history, and apply as before.

**Cost.** A revocation that was meant as a ban is omitted too, so [the commands name its worker](restore-silently-omitted-a-revocation.md).

**Test.** `evicts_no_worker_of_a_newer_backup` in `tests/deployment/test_backup_sources.py`.

A revocation that a restore has carried over takes the later history's ID. A check on ledger states showed that a further restore does not lose it: it becomes a conflict, for which `resume` stops.
