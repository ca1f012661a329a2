# Interrupted commands could not be repeated

A model tester found the first two cases on real processes. The others came from going through each write and request of each command.

| Interruption | The repetition | Fix |
|---|---|---|
| `init --keep-workers`, between `run.toml` and the credentials | Failed for good, because the cleanup had deleted the weights that the file named | The cleanup also deletes a run file that the command wrote, and no run file is resolved before the export. |
| The same, after the credentials, and then `rotate-credentials` | Ended the run. All workers refused the phase, and invitations that the rotation had revoked were valid there. | Before the end, the command checks that its authority descends from the current one, and otherwise derives it again. The run ID stays. |
| The same, and then `configure` | Gave the phase the earlier settings and verifiers | It is refused before the run ends. A merge would have to tell the operator's edits from inherited values. |
| The same, repeated with another `--from-step` | Kept the first weights, with exit status 0 | `derivation.json` has the arguments, and others are refused. |
| `init --from-run` without the workers | "Move it away", or "already holds a run" beside incomplete bundles | It uses the same file, until the command has completed. |
| Any first `init`, between the credentials' directory and their file | Took the directory for a run whose secret is lost | The directory appears by one rename. |
| `init --add-verifier`, or `--remove-verifier HOST`, after `run.toml` | A duplicate address, or "matches 0 verifiers", beside outdated bundles | Both recognize their own change. |
| `evict` or `revoke`, between the ledger's record and the operator's copy of the ban | Worked, but nothing asked for it, so a restore could lack the ban | Every failure from the request on says to repeat the command. |

`pause`, `resume`, `checkpoint pin`, `configure` and `rotate-credentials` were already repeatable. If `rollback`, `checkpoint unpin`, `backup`, `restore` or `start` has had its
whole effect, the repetition changes nothing, and exits with 1 and a message that names that state.

Two commands could also write one directory at once, and the second deleted the first one's weights as leftovers. `init` and `rotate-credentials` now lock it.

## Tests

`tests/deployment/test_repeated_phases.py`, `test_addition_and_removal_of_a_verifier_are_repeatable`, `tests/deployment/test_interrupted_eviction.py`, and the [random sequences](command-sequences.md).
