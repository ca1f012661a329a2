# The phase after a restore refused a worker for good

Found by two model testers, on real processes.

## How it showed

A worker joined after a backup, and was offline from the restore until the next phase. It then retried without end: "the run's ledger has lost this worker's enrolment".

## Cause

A verifier refuses an unknown key that claims an enrolment, so that workers do not train a run again after the loss of all disks. A restored run is exempt, and its next phase was not.

## Fix

The inheritance already has the time of the last restore, for the trust of invitations. `may_lack_enrolments` uses it, so no format changes, and phases that release 0.6.0 created are repaired too.

Its [expired invitation](lost-enrolment-expired-after-a-second-operation.md) was fixed later.

## Tests

`test_worker_that_joined_after_the_backup_enrols_in_the_next_phase` and `test_later_phases_know_that_a_restore_may_have_discarded_enrolments`.
