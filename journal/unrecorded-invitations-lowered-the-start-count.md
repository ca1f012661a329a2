# Unrecorded invitations let the first step begin with two workers

**Found by** a model tester, on separate processes.

**Symptom.** `invite --count 60` ran while no coordinator led. Steps then committed with 2 workers a stage instead of 15, so a few first attackers could have been a quorum.

**Cause.** `compute_start_count` counted only the batches in the ledger, and that batch stayed in the operator's directory until a later command.

**Fix.** An enrolment whose invitation is in no batch shows that the count is unknown, and gives the highest one, 15. The named invitations of `local` belong to no batch, and are exempt.
`status` and `Run.get_status` record the directory's batches if the first step waits for workers, so a small run starts as soon as its operator looks for the cause.

| Rejected | Why |
|---|---|
| Only record the batches in `status` | The workers can arrive before any command |
| `invite` fails without a leader | Invitations before the start are documented |
| The ticket has the size of its batch | It changes the ticket's format, and the enrolment would have to carry it |

**Cost.** A run with fewer than 15 workers a stage waits for one command on the directory that issued the invitations, or for a lower `scheduling.min_workers_per_stage`.
While the first step waits, each `status` downloads the ledger's state.

**Tests.** `test_enrolment_outside_the_recorded_batches_gives_the_highest_count` and `test_first_step_waits_for_invitations_that_no_leader_has_recorded`.
