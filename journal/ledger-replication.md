# Who decides that a ledger record is confirmed

## Problem

A reported commit or eviction must survive the loss of any one machine, including one that hosts
both a coordinator and a verifier. An empty or restored log is still a valid hash chain, so no
single store, etcd included, can tell that it has rolled back.

## Options

| Option | Outcome |
|---|---|
| SQLite on the coordinator, mirrored to the verifiers afterwards | Not built. Loses the last records with the coordinator's disk. |
| etcd alone, with a lease for leadership; SQLite with another protocol | Not built. Two recovery protocols, and a restored etcd still needs the verifiers' copies. |
| Write to etcd, then to the mirrors | Not built. Two round trips on every step, and no safety gain once the mirrors can refill etcd. |
| A majority of mirrors decides, with epoch promises; the local log and etcd are further copies, written concurrently | Chosen. One round trip and one protocol. |

The cost of the choice: this is a small consensus protocol (Raft's log matching and election rule,
with coordinators as the only candidates and verifiers as the only voters), although the plan was
to write none. And etcd lowers availability slightly, since a record needs it and the mirrors.

## Disks that forget

Raft assumes that a voter keeps its disk. Three rules remove that assumption:

- An empty mirror does not count in an election, unless all mirrors reply. The exception covers the
  first start and clusters of one. Two verifiers work because one voter intersects their majority.
- Refilling a mirror is not enough to let it vote. It has also lost its promise, so a stale leader
  could refill it and regain a majority. The leader first needs a quorum's acknowledgements of
  messages sent after it saw the restart.
- An old disk looks like a mirror that is behind. If the replies do not tolerate one old disk, the
  election waits 4 s for more. Waiting forever was first rejected, so that a power loss everywhere,
  with one of three machines gone for good, would recover by itself. The simulator then forked the
  ledger in that window (journal/simulator.md). The wait now ends only if etcd or a sole coordinator
  has a complete copy.

## Wrong guesses

Found by reading:

- `wait_until_current` first returned as soon as the mirror had the leader's entries. A new leader
  does not know that the last adopted record is confirmed until its own `Epoch` is, so a verifier
  could start without the last eviction. It now waits for that `Epoch`.
- A standby read new entries with a 10 s timeout. If the mirror failed with the leader during the
  read, failover took that long. The timeout now starts at 2 s and doubles.
- After SIGKILL between a write and its `fsync`, the entry is readable but not durable, and the
  mirror would have acknowledged it without a write. Becoming current now always syncs.
- Retention was first going to come from each node's configuration. A mirror that replays the ledger
  under a larger setting would then require blobs that were deleted. It is in the `Epoch` record.

Found by the whole-system simulator: a restart reads only the entries after the saved state, so damage
before it stayed hidden until another node needed a refill, and then cost a second copy. Every node
now scrubs its log, one batch at a time.

## Evidence

700 seeds of 30 random faults each (crashes, pauses, one-way cuts, full, damaged and erased disks,
a rolled-back etcd; 2 to 16 verifiers, 1 to 3 coordinators) on virtual time found no violation. The
tests run 36 of them.

Eight bugs were then planted, one at a time, and run against the scripted tests: empty mirrors vote,
no wait for an old disk, no quorum check after a restart, no epoch check, no leader stickiness, one
copy too few, the long read timeout, and an unsynced promise. Seven were caught. The unsynced promise
was not, because the next append syncs it; it has its own test now.

Seconds from the loss of the leader to the first commit of the next epoch, on real processes (3
stages, 1 worker each, `failover_seconds = 2`, machine under other load):

| Backend | SIGKILL | SIGSTOP |
|---|---|---|
| SQLite | 2.28, 2.14, 2.31 | 2.25, 2.20, 2.21 |
| etcd | 2.26, 2.11 | 2.36 |
| etcd, with one member paused at the same time | 2.30 | 3.28, 2.41 |

An append takes 12 ms with 16 verifier processes on one disk, where one `fsync` takes 1 ms. It is 4%
of the smallest 16-stage step (0.3 s), so it was not tuned. The same append takes 56 ms with all
mirrors in one process, and 54 ms on tmpfs: that figure is the interpreter lock, not the disk.

## The stall of a bare majority

[Witnesses](run-file-made-a-complete-copy.md) later replaced the rules of this section, and do ask the standbys.

With an odd number of verifiers and no etcd, a bare majority waited without limit after one of them
restarted, if there were standbys or if the coordinator shared a verifier's host. We tried to remove
the wait. Take verifiers A, B and C, with C down and B restarted.

| Case | Outcome |
|---|---|
| A sole coordinator that still leads | Fixed. No newer leader can exist, and its election showed that its log is complete. |
| A sole coordinator on A's or C's host, in an election | Fixed. If B's disk is the old one, the coordinator's is not. |
| A sole coordinator on B's host, restarted with B | Not possible. A record on the coordinator, B and C is confirmed. After B's machine is restored, A and B look exactly as if that record had never been written. |
| Standbys | Not possible in general. A standby on C's host can have been elected by B and C, and A cannot tell. |

Rejected: asking the standbys for their logs. It needs a protocol between coordinators, and helps only
if all of them are up and none shares a host with B, which the usual layout does not meet. Also
rejected: not counting the mirror on the leader's host. Three machines could then not lose any of the
other two.

A second attempt, on paper only, also left the stall in place:

| Option | Why not |
|---|---|
| While C is down, append a record that shrinks the quorum to "A and B". A then knows that it has every confirmed record, and can vouch for B. | It exchanges one stall for another. If A fails before C has rejoined, B and C can no longer continue, which they can today. It does nothing when all machines lose power and one stays down. |
| Keep the log's head in `/run`, so that a restarted process can prove that its disk is not old | It covers a process restart but no reboot, and adds a write to every record. |
| Trust the mirrors' stickiness: A heard the leader throughout, so B cannot have promised to another | B alone can have been cut off from the leader. |
| Let workers testify to the last step | They are untrusted, and could block or roll back the run. |

The real fault was the report. The leader said `verifier-1: catching up` for a mirror that would never
catch up, after the stages' own causes, and an election said that 2 of 3 mirrors had replied and 2 held
the ledger, which reads like a success. Both now name the restarted verifier and the repair, first.
Writing the simulator test also showed that "commits continue without 7 of 16 verifiers" holds only if
they fail one at a time: two that fail together can hold both copies of a stage.
