# A changed `--name` was ignored

Only the `Enrolment` record had a name. Passing the new one in the verifier's report was rejected, because the old name would
return whenever the worker is offline. A `Renaming` record stores it instead.

- No join waits for that record, so a worker can change its name while no coordinator leads.
- A volunteer can now cause ledger records, so each has a limit of five changes, and then one an hour.
- `WorkerIdentity.name` keeps the first name, because `restore` matches it with the enrolments in event logs.
- An omitted option keeps the name. Otherwise a restart with a shorter command would erase it.

**Test.** `tests/deployment/test_renaming.py`.
