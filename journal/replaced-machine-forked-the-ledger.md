# A replaced machine forked the ledger when it returned

Suspected by an independent model tester of elections, whose script then showed it on real processes.

## How it showed

The machine of the only coordinator and verifier-1 was suspended. The operator moved both nodes, and the run went from 11 to 29 steps.
Later verifier-0 lost its disk while the other machines were off, and the old machine resumed. Its coordinator refilled verifier-0,
reported 11 steps as current, and confirmed `resume`.

## Cause

A running coordinator took itself for a [witness](run-file-made-a-complete-copy.md) of every record. That relied on a successor having to reach
one of the mirrors that had kept running, but the successor had reached a new process with that mirror's name.

## Fix

- A witness does not count if it shares one machine with all the mirrors that kept running.
- Mirrors report the coordinators of their run file. One that this coordinator's file lacks keeps the coordinators from being a witness, and an empty
  mirror with such a file is not counted. That covers two replaced machines, and runs with two verifiers.
- When a change of `[cluster]` must reach more than a bare majority, an empty mirror at a new location does not count while a verifier is missing.
- An `Epoch` records its leader's location, so a coordinator with a new disk counts as moved even if only DNS has changed.

| Rejected | Why |
|---|---|
| Refuse to replace a coordinator and a verifier together | They often share the machine that is lost. |
| No witnesses | Every restart in a bare majority would stall. |
| Let a witness expire | A restart can take longer than a replacement. |

## What remains

Two replaced machines and a third with an old disk and its old run file, or the old disks of both of two verifiers, are exactly a run that never
changed. Only [receipts](two-lost-disks-went-unnoticed.md) show the difference.

## Cost

With three verifiers, of which one is down and one is beside the only coordinator, a restart of the third stalls the run until the missing one starts.
A test of release 0.4.0 required progress in that state, which cannot be told from the fork. It is an expected failure, and another test asserts the stall and its repair.

## Tests

`tests/storage/test_replaced_machines.py`.
