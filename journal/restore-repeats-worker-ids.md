# A restored run repeated worker IDs

Found by three independent model testers: of histories, of the operator's tools and of the volunteer's client.

**Symptom.** Workers 4 and 5 joined after a backup, and 4 was evicted. After the restore, 5 rejoined as 4. Repeating
`stagewise evict 4`, as the guide said, evicted the honest one for good.

**Cause.** A new worker's ID was the number of enrolled workers.

**Fix.** In a restored run, new IDs start at the epoch, which [no lost history used](restore-repeats-attempt-ids.md).
An ID of the lost history is then refused as not enrolled. `evict` prints the name and the invitation, and the
eviction itself is [carried over by invitation](restore-forgets-evictions.md).

A `first_worker_id` in the ledger's state was considered. A run that release 0.4.0 had restored would then replay to
another state than its stored checkpoint. The epoch needs no new state.

**Cost.** Workers that join a restored run have IDs of 13 digits.

**Test.** `test_two_restores_of_one_backup_repeat_no_id_and_start_paused` in `tests/deployment/test_restored_history.py`.
