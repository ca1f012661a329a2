# The loss of every holder went unnoticed

Known from the design, and shown on real processes by an independent model tester of the ledger.

## How it showed

- One machine returned with an old disk. The operator started the only other holder with an empty one, as `status`
  advised, and the run went from 24 steps to 7.
- After the loss of all disks, `start` on an archive of the run directory created a new ledger.

The records are gone in both cases. The bug is that the run continued as if they had never existed.

## What is impossible

Take verifiers A, B and C. In one history, all lose power at time t, and C loses its disk. That is one fault, so the run
must recover by itself. In another, B stops at t, A and C continue, A returns with its disk of time t, and C loses its
disk. All trusted disks are the same in both, byte for byte, so no rule that reads only them can refuse the second.
Likewise, new bundles and an archive from before the first `start` are exactly a first start.

## The evidence that survives

- **Workers.** Their word cannot count, because a hostile one could block the run. So verifiers give each worker a
  receipt for the confirmed position, with a MAC under the run's secret, and the worker presents it when it joins. One
  receipt beyond the best log blocks the election, `start`, and commands that need the last step. A restore begins a
  new history, in which earlier receipts do not count.
- **Other coordinators.** An election that relies on an empty mirror asks them, and gives way to one with more records.

Such an election waits twice `failover_seconds` for this evidence. The repair that `status` names states the risk.
To accept the loss, the operator restores a backup, which `backup --allow-outdated` can make from what remains.

The first version compared only lengths, and only in an election. A new independent model tester reconnected the workers 15 s
late, and the run silently went from 35 steps to 9. A receipt therefore has the head's hash, mirrors look each one up in their
log, and a leader steps down for one that it lacks. A worker can thus stop the run long after a real loss, until a restore.

A second independent model tester found two more gaps. Receipts of *every* other history were ignored, so a disk from before a
restore took the run from 41 steps to 8, and readmitted an evicted worker. Only earlier histories and trial copies are ignored now.
Histories are ordered by the clock at the restore, so a second restore with an earlier clock stalls until the workers restart.
And `export` trusted a mirror that a leader had once accepted, and compared receipts by epoch. It now looks up their hashes.

Electing a leader and pausing the run was rejected: it would fork the ledger, although the right disk may only be
unmounted.

## What remains

Workers keep their receipt in memory, and get one each second. If none that has a later one is running, the loss is
still silent: `test_old_and_empty_disk_are_noticed_without_a_worker` is expected to fail.

A worker that joined the outdated leader holds a receipt of that branch, which blocks the complete ledger until that worker restarts or
the run is restored. Both branches have confirmed records, so the operator would have to choose one, and no command does that:
`test_latest_disks_repair_a_run_after_an_outdated_leader_issued_a_receipt` is expected to fail.

## Cost

The first start of a deployment, and an election with an empty disk after a power loss, take 4 s longer.

## Tests

`tests/storage/test_lost_records.py` and `test_directories_that_were_archived_before_the_start_train_nothing`.
