# Two copies on one machine counted as two

Found by independent model testers of the ledger and of storage, on real processes.

## How it showed

With verifier-0, verifier-1 and the coordinator on one host and verifier-2 down for a few seconds, the run kept
committing. That host then lost its disk, and the run silently went from 69 reported steps to 28 and readmitted an
evicted worker. With the coordinator elsewhere, the ledger survived and named blobs that no disk had. A coordinator at
`127.0.10` passed for another machine than a verifier at `127.0.0.10`, and `export` returned step 4 of 33 from one
old disk that held a coordinator and a verifier.

## Cause

Confirmation, elections and reads counted nodes. Placement only preferred another host. Where hosts mattered, the
code compared their spelling in the run file.

## Fix

Each node reports a `NodeLocation` (`deployment/location.py`): hashes of its kernel's boot ID with its network
namespace, and with its resolved address. Each `Epoch` records the verifiers' locations. A quorum is a majority of the
verifiers that spans two machines, and elections and reads assume that all restarted nodes of any one machine are old.
A backup must be on another machine than the owner. If all verifiers share one machine, nodes are counted as before,
and `status` says so.

| Option | Why not |
|---|---|
| Refuse shared hosts | The guide allows them. |
| Compare resolved addresses only | A machine has several addresses, and Debian resolves its own name to 127.0.1.1. |
| `/etc/machine-id` | Cloned images share it, and containers lack it. |
| The boot ID alone | Namespaces and loopback aliases could not stand for machines in a test. |
| A majority of machines | Two leaders that group the nodes differently could have disjoint majorities. |
| The leader's log as the second machine | A standby can be elected without it. |
| After `A, A, B` loses B, continue as soon as one verifier of A has moved elsewhere | A test first expected this. But A's old disk and B would still be a quorum of the old epoch, without the new records. B must be started, if necessary empty. |

A boot ID changes at a reboot, so a silent verifier would look like a second machine beside its rebooted neighbours.
`update_locations` gives it their IDs. A standby must also forget what it last heard from that verifier, as a later model tester suspected.

## Cost

- With verifiers on machines `A, A, B`, nothing is confirmed while B is down, and B stores every stage.
- The reboot or move of a verifier's machine takes a new epoch, which ends the open attempts.
- Virtual machines of one hypervisor, and containers with addresses of their own, still count as separate machines.
- The ledger's format version is 2.

## Tests

`tests/storage/test_shared_machines.py`, `test_locations.py`, `tests/deployment/test_location.py`,
`test_old_disks_of_one_machine_hide_no_reported_record`, `test_both_copies_are_never_on_one_machine`, and the
simulator's `shared-hosts` scenario.
