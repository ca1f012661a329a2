# A restore forgot later evictions

Known from the design of backups, and stated in the guide as a limit.

**Symptom.** A worker that was evicted after the backup contributed again, and a revoked invitation admitted a worker.
Without `--paused`, that began as soon as the nodes started.

**Cause.** The ledger was the only record of a ban, and `restore` read only the backup.

**Fix.** A ban is identified by its invitation, because the backup knows neither the ID nor the key of a later worker.

- `restore` collects bans from etcd, from every ledger and event log below the destination, from later backups beside this one,
  from the directory that made the backup, and from `--evictions-from`. A damaged ledger gives its intact part.
- `evict` and `revoke` store all bans of the ledger in the operator's directory, which is usually on another machine than the restore.
  `resume` applies them first.
- No source can show that it is complete: etcd and every disk may be old. A restored deployment therefore always starts
  paused. A directory for `stagewise local` does not, because only the operator's own processes reach it.

A trial of a backup has the same run ID. Its operator may evict all absent volunteers to get a quorum, and then back it up
beside the real backups. The `Restore` record therefore has a `copy_id`, and a copy's bans count only if it is named.

**What is impossible.** An eviction that no surviving disk recorded is known only to the evicted worker. Event logs
omit invitations, so for a worker that joined after the backup, `restore` can only print its name. Strikes are not carried
over: they refer to attempt numbers that the restored run has not reached.

**Cost.** A restored deployment needs `stagewise resume`. `evict` reads the ledger once more.

**Tests.** `tests/deployment/test_restored_history.py`.

## What a second tester found in this fix

- `Path.rglob` did not follow a `nodes.old` that is a symbolic link.
- A local run that really continued in a restored directory was taken for a trial, and its evictions were ignored silently. `restore` now
  names such a source, and starts paused.
- Two verifiers that were both restored, with different survivors, had conflicting ledgers. The bans now come last, so a ledger without them is a
  prefix. Two different sets of bans still conflict, which `status` reports. The guide restores one verifier.
- `local` restarted an evicted newcomer in a loop, because its invitation was now revoked.
