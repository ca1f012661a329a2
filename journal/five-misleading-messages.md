# Four false messages, and a unit without a cache

Found by a model tester who followed the manual of release 0.6.0 as a new user.

| Symptom | Cause | Now |
|---|---|---|
| `status` printed `retained steps none` while step 0 was retained | It ignored `retains_initial_step` | It lists 0 |
| `audit` said that a backup "has no ledger" | It looked only for nodes' directories | It says that this is a backup, like the other commands |
| `configure` said "The run already has these settings" before it changed the verifiers | That line concerns only the shared settings | It begins with "Outside [cluster]" |
| A file of conversations gave advice to use `--field`, which `init` lacks and which fails | One text served every missing field | It names `prepare-data --format chat`, or the command that has `--field` |
| Under its systemd unit, a coordinator read its whole corpus at each start | The unit's home directory is read-only, and `XDG_CACHE_HOME` was not set | The unit sets it. That was checked with the unit's variables, and not under systemd |

They cost nothing. `tests/deployment/test_messages.py` has the tests.
