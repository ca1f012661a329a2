# When a verifier may hold a stage

## Problem

A verifier counted as healthy if it answered polls and reported no disk error. Three faults passed that:

| Fault | Cause | Result |
|---|---|---|
| A restart on a full disk, or with one flipped bit in byte 18 of `ledger.sqlite` | The disk probe began only after the ledger was current, which it never became. SQLite opens a file with an unknown write version read-only, and reports no damage. | The stage moved back, and nothing committed. |
| A stage moved while it was loading | Its workers waited for the reply to `Ready`, and watched their verifier only after that reply. | A stall of 32 s, reported as a lack of workers |
| Two 7B verifiers ran out of memory | Placement counted stages, not bytes. | Their stages killed three more machines within five minutes. |

## Decision

A verifier reports whether its mirror is current, its last write error, its usable memory, its free
disk space, and the bytes of each stage that it already stores. `storage/footprint.py` estimates what
a stage needs. The leader uses that for every move, the verifier again before it loads a stage, and
`init` prints it.

Capacity gates only moves. A loaded stage stays when other programs take memory, because a move
would stop a run that works. A disk without room for one update counts as full.

## Rejected

None of these was built.

- **Exit whenever the machine is too small.** That verifier may hold the only reachable copy of a
  blob, and a vote. Only one without blobs exits. The others decline their stages.
- **Require the disk space of all future checkpoints for a move.** A disk of the size that `init`
  prints would then accept no stage, even at step 10. A move counts the checkpoints that exist.
- **Count a stage's whole footprint against the free space.** A returning verifier still has most
  of its stage's blobs, and would never get it back.
- **Treat every read-only error of SQLite as damage.** A file system that is read-only for a moment
  would discard intact ledgers, on all nodes at once. The header's byte decides, and any other
  error reopens the file.

[Verifiers on one machine](memory-checks-counted-wrongly.md) share its memory.
