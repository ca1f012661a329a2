# Workers that enrolled during a pause raised the quorum

Found by a model tester, on separate processes, in [a fix](five-small-faults-of-the-commands.md) that no release had (5cc7c06b).

**Symptom.** Three workers started outside their `--hours` before the first commit. Three others trained, and one left. The run stalled: "2 of 6 members are live, and a step needs 3".
The same tester showed that a state directory from another run did not enrol during a pause, so the fix was also incomplete.

**Cause.** To keep its invitation from expiring, a new worker enrolled during a pause. Before a stage's first commit, every enrolled worker is a member.

| Option, judged by reading | Result |
|---|---|
| Count only the workers that have loaded the stage | Colluders on fast links would be the [first members](first-members-are-a-quorum.md), and a quorum |
| Mark an enrolment as paused, and omit it from the first members | Changes the protocol and the ledger, and shrinks the honest share of the first members. Not plainly safe. |
| **Undo the enrolment during a pause** | Chosen. An expired invitation costs one volunteer a new one, and a stall costs everybody. |

A [reservation](invitation-expired-outside-the-hours.md) later kept the invitation valid without an enrolment.

**Tests.** `outside_the_hours_adds_no_member` in `tests/volunteer/test_first_start.py`.
