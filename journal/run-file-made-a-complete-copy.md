# The run file alone made etcd or a coordinator a complete copy

Found by independent model testers of the ledger and of recovery, on real processes.

## How it showed

A bare majority with a restarted verifier may have an old disk. It elected a leader after 4 s if the run file had
etcd, or one coordinator on another host. With etcd on the same old disk, the run went from 24 steps to 7. When the
operator answered the stall by adding etcd or moving the coordinator, as the docs advised, it went from 92 to 69.

Conversely, a restart in a bare majority stalled although all coordinators were up and had every record, and an empty
verifier never rejoined a bare majority.

## Fix

`storage/witnesses.py` asks for evidence.

- **etcd** counts if the log's epochs recorded it, it has the last confirmed entry, and no member is or was on the
  suspect machine. The members come from etcd's member list as well as from the endpoints.
- **The coordinators** count if all of them answer, none has confirmed more than the local log, and each disk has been
  current at some time, on another machine than the suspect one. The disk itself records that, so moving it or copying
  a new bundle proves nothing.
- If all coordinators have kept running since they were current, their memory is complete, and an empty mirror may
  rejoin too.

A coordinator that leads without the recorded etcd, or unknown to the other coordinators, makes that witness incomplete. A
lagging mirror and an old disk could not know that. So such a change needs more than a bare majority, unless a sole
coordinator on another machine remembers it, or a recorded coordinator has the new run file too. The first version of the fix
lacked this rule. A new independent model tester lost steps with it after removing etcd (32 to 15), and after replacing a
coordinator that was only cut off (39 to 12). Letting a coordinator's evidence expire without a quorum was rejected, because
every restart in a bare majority is a time without one.

Recording only the coordinators' addresses in the `Epoch` was rejected: a new, empty disk at the same address would
count. Trusting etcd beside an empty mirror was rejected too, because the random fault test rolls etcd back while
it erases a mirror, and that must stay safe.

## What remains

The stall is right while a coordinator is silent and there is no independent etcd: that coordinator may have led an
epoch on the missing verifier and on the restarted one.

## Cost

Coordinators connect to each other. etcd on the verifiers' machines does not end the stall after a power loss.
Removing etcd or moving the only coordinator while only a bare majority is up can stall until one more verifier starts.

## Tests

`tests/storage/test_shared_machines.py`, from `test_etcd_from_the_old_disk_is_no_complete_copy` on, and
`tests/simulator/test_bare_majority.py`.
