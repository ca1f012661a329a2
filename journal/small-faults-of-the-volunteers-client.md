# Small faults of the volunteers' client

Model testers found them. The rows with a rerun were repeated on separate processes.

| Symptom | Cause | Fix | Test | Rerun |
|---|---|---|---|---|
| Under `ulimit -d`, caches filled the limit, and up to 59 requests failed | Only cgroups had a reserve. The caches' budget omitted the program and the untouched mappings. | One rule for all limits, and for the start's check and the caches. An out-of-memory error releases the caches. | `reserve_below_a_resource_limit`, `memory_of_the_program`, `releases_cached_weights` | No failure in 30 steps |
| A draining worker left between its passes after 30 s without a request | A fixed idle timeout | It applies only after the worker's last upload | `tests/worker/test_drain.py` | It stayed through a pause of 40 s |
| A worker that could not join passed `--monthly-gb` | Only decrypted bytes counted | Each dial counts 200 bytes, and its TLS handshake 3,000 | `failed_handshake_counts` | It paused. Nine failed dials counted 30.5 kB, for 14.3 kB without headers. |
| `stagewise worker` kept selecting an evicted identity | It took the latest | A refused or evicted identity ranks last | `evicted_identity_is_selected` | The valid worker rejoined |
| A worker showed connection errors for good after a local run | The nodes stopped before it heard of the end | `local` waits 3 s if it has invited workers, and the worker keeps that state. It still dials, because the run can continue. | `names_the_end_of_a_run` | It showed "the run is finished" |
| `--hours` kept the time zone of the start | The C library loads it once | `tzset` before each reading, and `GetLocalTime` on Windows, which is untested | `exists_only_within_the_hours` | |
| The unit restarted for ever with a used invitation, and its instructions left that readable | Status 1 is also that of passing faults | Status 4, a private file, and a step that moves an existing identity. It has not run under systemd. | `no_permanent_refusal` | |
| `Run` raised `TypeError`, `AttributeError` or `UnicodeEncodeError` | Unchecked arguments | `RunError` names the argument | `argument_of_the_wrong_type` | |

**A wrong guess.** Without any idle timeout, a worker never leaves an attempt that hangs after its uploads, which `attempt_never_ends` forbids.

**Cost.** A drain lasts as long as the verifier waits for the worker's share. The handshakes are estimates, because the TLS library reports no count.

**The drain's fix had no bound.** A second model tester killed one of two verifiers. No attempt could end without the ledger, so a draining worker stayed for the whole outage, and beyond its `--hours`.
It now leaves after 4 minutes without a request, before the unit's timeout. Leaving on any reported stall would be quicker, but one slow step is reported as a stall too. `test_draining_worker_waits_for_a_slow_backward_pass_but_not_for_a_stall` has both cases.

**`Run.evict_worker(True)` evicted worker 1** after the check of argument types had been added, because `bool` is an `int`. The same tester found it, and it is now refused.
