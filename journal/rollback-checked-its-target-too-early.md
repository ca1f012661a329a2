# A rollback deleted later steps after its target was lost

Found by simulator seed 9799 at e247549.

**Symptom.** Both copies of the target step were damaged in the four seconds between the rollback's request and its record. The rollback deleted eight intact
steps, and the stage could not load. On real processes, the same happens if paused workers keep an attempt open while the target's files are overwritten.

**Cause.** The leader checked the copies when the request arrived, and then waited for the open attempts, which can take minutes.

**Fix.** It checks them again just before the record. The first check stays, and refuses a lost target while training continues.
A failover [interrupts the second](queued-rollback-blocked-a-failover.md). A loss of both copies during or after the last check is a loss of two disks, which the guarantees exclude.

**Cost.** Each holder hashes the target twice, and no attempt runs during the second check.

**Test.** `test_rollback_is_refused_if_its_target_is_lost_while_attempts_end`.
