# The memory checks counted departed volunteers, and ignored shared machines

Independent model testers found the first three faults. The others were known issues of 0.4.0.

| Fault | Fix |
|---|---|
| Every volunteer who ever enrolled counted, so a restarted verifier declined its own stage for good. | A move counts the contributors of the last commit. A verifier's own check counts `min_workers_per_stage`, because a declined stage cannot learn that workers have left. |
| `export --step` needed the memory of a second training stage. | It needs two states, and the command rebuilds the step itself otherwise. |
| `configure` checked nothing, and the run stalled at the next restart. | It refuses a need of memory or disk space that grows beyond a holder. A verifier declines a stage that outgrows it through a run file. |
| Verifiers on one machine each counted all its memory. | The leader adds up their stages, before the first attempt and for each move to that machine. |
| A 7B verifier took 30.9 GB against an estimate of 28.7. | The estimate adds 10% for freed memory that the heap retains. That rests on the one earlier measurement, which was not repeated. |

Verifiers that share a disk, or a cgroup's limit, still need `--disk-gb` or `--memory-gb`.

**Tests.** `tests/storage/test_footprint.py` and `test_settings_beyond_the_memory_are_refused`.

**Cost.** A verifier needs 10% more memory to accept a stage.
