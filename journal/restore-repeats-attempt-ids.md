# A restored run repeated attempt IDs

Found by three independent model testers: of histories, of honest runs and of the volunteer's client.

**Symptom.** After a backup, a coordinator's restart and a restore, every honest worker that had kept running got a
strike when the run reached the step of the loss. At 8 steps in flight some were evicted.

**Cause.** The restored ledger opened the backup's epoch plus one, which the lost history had used. A worker's engine
outlives its connections, found the attempt ID in its cache, and computed on that attempt's old weights.

**Fix.** There are two layers.

- The worker forgets its attempts on each new connection, and reopens one whose weights differ from the request's.
  That also covers any other repair that loses an `Epoch` record.
- The first epoch after a `Restore` is the time in milliseconds, or a random gap above the backup's epoch if the clock is behind that.

| Rejected | Why |
|---|---|
| A fixed gap | Two restores of one backup get the same epoch. |
| The epoch in the `Restore` record | Restoring one backup onto two verifiers would give two different ledgers. The elected coordinator draws it instead. |
| Only the clock | A backup of a restored run, on a machine whose clock is behind, repeats the next epochs. |
| The higher of the clock and the gap | The gap is up to 11 days, so two restores of a restored run's backup ranked at random, and the receipts of the first could block the second. |
| Only a random number | A later restore could rank below an earlier one. |

**Cost.** Epochs of a restored run have 13 digits. If the random gap decides, two histories of 1,000 epochs or
enrolments overlap with a calculated probability of 2 in a million.

**Tests.** `test_repeated_attempt_id_computes_on_the_weights_of_the_request` in `tests/worker/test_engine.py`, and
`test_two_restores_of_one_backup_repeat_no_id_and_start_paused` in `tests/deployment/test_restored_history.py`.
