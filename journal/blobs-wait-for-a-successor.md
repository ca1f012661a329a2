# Blobs are deleted only after a successor is verified

## Problem

Both holders of a stage returned with old disks, copied a later ledger, and deleted the only weights within seconds. Garbage collection took
"the ledger no longer names it" for "a successor exists". Two earlier fixes kept such a ledger from the holders, if it came from
[etcd](etcd-ledger-deleted-the-only-weights.md) or [a candidate](coordinators-ledger-deleted-the-only-weights.md). A running leader and a third verifier remained.

## Options

Only the last was built. The others failed on paper.

| Option | Result |
|---|---|
| More checks before a ledger is adopted | Tried earlier. Each path needs its own, and a blocked election also blocks `evict` and `rollback`. |
| A durable manifest for each stage, as a root until that stage has a successor | The first plan. If a third verifier has a later step of one stage, that stage's old files go, and the old step is incomplete. Two holders' manifests can also differ by one step, and disks of earlier releases have none. |
| Ask the other verifiers before every deletion | A failed link that no step needs would fill a disk. |
| The leader announces the last complete step | A full disk can prevent the election that would free it. |
| Protect all files at a gap, until every stage has a verified successor | Chosen. |

## Design

A gap is a start of the process, or a ledger that advances one of the verifier's stages without it. Since each start is a gap, nothing is stored.
A verifier without a gap sends no message. The protected set is fixed at the gap, so a failed link costs bounded space.
The gap is looked for at each change of the ledger, because a small stage is downloaded between two collections.

The ledger already is the manifest of every step. `backup --allow-outdated` replays it, and takes the longest prefix whose blobs are all reachable.
It adds the later evictions and revocations. It does not fall back to step 0, which is always retained and would make any backup look successful.

A holder waits for its own copy of the successor, because its partner may fail during the repair. With too little space it accepts another verifier's copy,
or a run with two verifiers would stall for good.

The election's checks of blobs are deleted: five methods and `blob_presence.py`.

## Cost

- The garbage of a restart or a move stays until the successor is hashed, and for up to 1.5 s more. 25 new seeds of the simulator's `tight-disks` passed.
- While a stage's last step is lost, the protected files stay.
- The fallback of `backup` replays the whole ledger, and again for each damaged blob. That was not timed.

## What remains

Old disks of different times may have no step in common. Their files stay, but no command joins stages of different steps.
A verifier that holds the stage no longer, or lacks space, relies on one other copy, which can be lost next.

## Tests

`tests/storage/test_successors.py` and `tests/deployment/test_old_verifier_disks.py`. Nine of their eleven cases fail without the protection.
The earlier tests required that the later ledger is not adopted. They now require that it is, that a backup of the old step succeeds afterwards, and that
the latest blobs repair the run.
