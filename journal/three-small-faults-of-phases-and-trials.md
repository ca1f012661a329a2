# Three small faults of `init --from-run` and `restore`

Found by a model tester of the operator's tools, on separate processes.

| Symptom | Cause | Fix |
|---|---|---|
| `--workers-from` wrote a bundle for a removed verifier, and none for an added one. | `[cluster]` came from the phase that supplies the weights. | It comes from the phase that supplies the workers, who know those addresses. |
| After SIGKILL in its first write, `restore` into a new directory could not be repeated. | Only the temporary file of `copy-id` existed, so the directory was neither empty nor an incomplete copy. | An empty `copy-id` is created first, which needs no temporary file. |
| A killed `init --from-run` left the staged weights in `.partial-*`. | Nothing deleted that directory. | The repetition does, under the directory's lock. |

**Cost.** None.

**Tests.** `test_next_phase_has_the_nodes_of_its_workers_and_no_staged_files` and `test_restore_that_is_killed_in_its_first_write_can_be_repeated`.
