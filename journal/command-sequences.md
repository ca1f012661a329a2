# Random sequences of the operator's commands

## Problem

The core held under random faults, but testers lost steps and evictions wherever two commands met. Each such pair had a test only after someone had thought of it.

## Options

| Option | Result |
|---|---|
| A scenario of the simulator | Not built. It has no run directories, bundles or commands, and those held the bugs. |
| Nodes as tasks of one process | Not built. An exception in place of a kill still runs every `finally`. |
| A new interpreter for each node and command | Too slow: a verifier takes seconds to start, and a sequence has about 25 starts and 70 commands. |
| Forks of one process that has loaded everything | Chosen. Most commands take 0.1 to 0.7 s, and a seed took about 80 s of one core's share of a loaded machine. |

## Method

A seed shuffles the 17 procedures of the deployment guide, with 8 more drawn at random. Four of five commands first get SIGKILL or SIGINT at a drawn *effect*,
and are then repeated. An effect is one of Python's audit events for a new directory, a deletion, a rename or a connection, so the test patches no product code.

After each procedure, the test compares the members, the pause, the step, and each pin's hash with the model, and counts the pinned and paused steps' files on the members' disks.
It presents every evicted key and every revoked invitation to a verifier. After a removal, it counts the files without waiting. A next phase's step 0 must have the hash of the ended run's last step.

A seed fixes the procedures and the interruptions, but not how many steps commit between them. The run has one stage, one coordinator and one computing worker, and no node fails during a command.

## Results

| Code | Seeds | Failed | Causes |
|---|--:|--:|---|
| Release 0.6.0 | 8 | 8 | `--add-verifier` was not repeatable (6), and a repeated `rollback` gave a misleading error (2) |
| Release 0.6.0, without interruptions | 8 | 7 | The next phase omitted steps (3), a pending removal applied (2), the restore below (1), and a mistake of the model (1) |
| With the other fixes | 16 | 1 | [A restore on the verifier of a pending removal](restore-on-a-leaving-verifier.md) |
| With that fix | 33 | 0 | |
| With the range below | 17 | 0 | |

The model's mistake was a next phase after a rollback to step 0. It showed a bug in the new second export, which would have failed after the run had ended.

A separate sweep interrupted `init --keep-workers` at each of its first 167 effects. Every repetition wrote the same set of files, and became the run's only successor.

## Wrong guess

That `init --keep-workers` has about 130 effects. The sweep showed over 166, so the first 49 runs never reached its last writes. The range is now 200.
