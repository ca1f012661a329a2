# After a restore, the evictions omit a worker that joined after the backup (open)

Suspected by a model tester from reading the code, and reproduced on separate processes.

**Symptom.** `list_evictions` and `status` lack a worker that joined after the backup and was evicted. It stays out, and its invitation is listed as used.

**Cause.** A restore carries the ban of its key and its invitation, and no enrolment. Both lists are of enrolled workers.

**Not built.** The stored bans have no name, ID or stage, and an enrolment would count toward its stage's members. A fix needs a record of an evicted worker that was never a member.

**Test.** `after_the_backup_is_listed` in `tests/deployment/test_backup_sources.py`, expected to fail.
