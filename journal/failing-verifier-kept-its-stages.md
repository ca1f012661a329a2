# A verifier that could not serve kept its stages

Independent model testers showed four cases, each with a healthy verifier idle.

| Fault | Cause | Fix |
|---|---|---|
| A disk quota that admits only the 64 KiB probe | A failed write was only a refusal. | Three local failures without a commit are a fault, for 5 times `failover_seconds`. The probe needs space for one update of each held stage. |
| Allocations fail | The same, with a cause that blamed the second copy. | The same. An exception in a stage's load or background task reloads that stage, and does not end the node. |
| Only the workers cannot reach it | Health came from the trusted nodes' links. | Other verifiers report which workers have lost it. The stage moves if it has no quorum, and would have one with those workers. |
| Workers stay on a replaced machine | They compared only the verifier's name. | They compare its address too. |

Only work shows whether the first three are repaired. The stages therefore return after a minute, and that delay doubles with each
recurrence, up to an hour. Meanwhile `status` warns, and the verifier is the last choice, so a run without another one
resumes right after the repair. A permanent exclusion was rejected for that reason. The cost is one more failover at each return to
a verifier that is still faulty.

The first version of this fix missed three cases, which another independent model tester found. Failing snapshots did not count while
steps committed, or before step 0, so updates filled both holders or the run never started. They count once a snapshot is overdue.
Read errors looked like a missing blob, so the new copy of an unreadable file is read back, and a second error is a local failure.

**Tests.** `tests/simulator/test_verifier_faults.py` and `tests/worker/test_joining.py`.
