# A revoked second invitation was no conflict

Found by a model tester, on separate processes, who broke [an earlier fix](revoked-worker-returned-after-two-restores.md).

**Symptom.** A worker joined between two backups, and continued with a new invitation. The operator restored the earlier backup, revoked that invitation, and restored the later one.
`resume` gave no warning, and the worker contributed to the next 5 of 5 steps.

**Cause.** Four places matched bans against a worker's first invitation only, while `list_missing_revocations` dropped the second as known.

**Fix.** All use `get_invitation_workers`. The revocation of a further invitation is always a conflict for the operator to decide, because the worker's ID does not show in which history it was used.
An eviction that names a further invitation now evicts too.

**Cost.** None in formats. `resume` stops in this case as well.

**Test.** `revoked_second_invitation_is_a_conflict` in `tests/deployment/test_later_restores.py`, for both decisions.
