# A carried eviction was listed twice, and its ID was refused

Found by a model tester, on separate processes.

**Symptom.** After three restores, `status` had "3 evicted" for 2 workers. `contributions` and `evict` said "not enrolled" for an ID that `status` listed.

**Cause.** One key gets a worker ID in each history in which it enrols, and the evictions were merged by ID. The two commands read only the enrolled workers.

**Fix.** A restore carries one eviction for each key that the ledger does not list yet. `contributions` shows a carried eviction, with no steps, and `evict` succeeds without a new record.

**Tests.** `carried_once` and `id_of_a_carried_eviction` in `tests/deployment/test_later_restores.py`.
