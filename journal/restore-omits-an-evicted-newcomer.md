# After a restore, the evictions omitted a worker that joined after the backup

Suspected by a model tester from reading the code, and reproduced on separate processes.

**Symptom.** `list_evictions` and `status` lack a worker that joined after the backup and was evicted. It stays out, and its invitation is listed as used.

**Cause.** A restore carries the ban of its key and its invitation, and no enrolment. Both lists are of enrolled workers.

**Fix.** Stored bans now have each evicted worker's identity and evidence. The restored ledger keeps those that it never enrolled in `carried_evictions`, which the status lists and the next phase inherits.
An enrolment with an eviction was rejected, because it would count toward its stage's members. New worker IDs skip the carried ones: a next phase would otherwise have reused them.

**Cost.** One identity and one evidence for each eviction, in `my-run` and in the restored ledger. Bans that earlier releases stored in `my-run` have no identity, and stay unlisted unless a ledger survives.

**Tests.** `after_the_backup_is_listed` in `tests/deployment/test_backup_sources.py`, and `does_not_reuse_its_id` in `tests/deployment/test_carried_facts.py`.
