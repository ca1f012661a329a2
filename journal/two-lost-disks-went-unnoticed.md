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
This needs every coordinator and etcd member to be on A or C. It says nothing about the disks of workers and of the operator.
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
Histories are ordered by the clock at the restore, and by the receipts that its election sees. For a clock that is behind, see
[the order of restores](restores-were-ordered-by-the-clock.md).
And `export` trusted a mirror that a leader had once accepted, and compared receipts by epoch. It now looks up their hashes.

Electing a leader and pausing the run was rejected: it would fork the ledger, although the right disk may only be
unmounted.

A later model confirmed the testers' remaining suspicions:

| Gap | Fix |
|---|---|
| Receipts were only in memory, so the loss was silent after a power loss that included the workers. | `stagewise worker` stores its receipt. It overwrites one sector without a sync, because a sync each second would wear volunteers' disks. |
| A new receipt could replace a worker's before any mirror had checked that one. | A verifier admits a worker only once its own log has the receipt's position. |
| A mirror kept one receipt for each epoch, and two branches can share an epoch number. | It keeps one for each invitation and epoch. |
| A restart of the verifiers unblocked the election. | The coordinator remembers the missing positions. |
| Other coordinators were asked only if all mirrors replied. | They are asked whenever the missing and restarted mirrors are a quorum. |
| A worker that joined the outdated leader then blocked the complete ledger. | A receipt ends at the last record that is no epoch, pause, refusal or move, so a branch without results proves nothing. |

Ignoring a receipt with a later epoch than the log's own entry was rejected: a [replaced leader](replaced-machine-forked-the-ledger.md) sees the true history in just that way.

## The operator's receipt

A paused or finished run may have no workers, so `export` wrote an old step. The directory of `init` now keeps the last position that a command
has seen. Commands that read the ledger check it, and `status` presents it to the coordinators, which stop as for a worker's receipt. It is replaced
only by a position of a ledger that has it. A restored ledger ignores one of another history, unless the directory [saw it earlier](disks-of-an-earlier-restore-passed.md), or a wrong clock would let the operator block their own restore.
A new tester let `status` see a paused restore and then returned to the original disks, which stopped for good. Such a restore gives no position [until it is used](paused-restore-has-no-receipt.md).

## What remains

Until a worker or the operator presents a later receipt, the loss is silent: `test_old_and_empty_disk_are_noticed_without_a_worker` is expected
to fail. By the argument above, passing it means stalling after one power loss and one lost disk, which P2 forbids. Waiting for a worker
would prove nothing, because a newcomer has no receipt.

If both branches have results, either choice loses reported records, so the run stops until the operator restores one.

## Cost

The first start of a deployment, and an election with an empty disk after a power loss, take 4 s longer. `status` writes a small file, and
`evict`, `revoke`, `configure` and `rollback` make one more request.

## Tests

`tests/storage/test_lost_records.py`, `tests/verifier/test_receipts.py`, `tests/deployment/test_reported_position.py` and `test_directories_that_were_archived_before_the_start_train_nothing`.
