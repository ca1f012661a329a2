# The check of workers' access missed hung connections, and blamed slow joins

Suspected by an independent model tester of blobs, and reproduced in the simulator.

| Symptom | Cause | Fix |
|---|---|---|
| A verifier whose large packets reached no worker kept its stalled stage | A connected worker's statement that it had lost its verifier was ignored | It counts while the worker repeats it |
| A healthy verifier lost its stage after a short outage | Workers between `Join` and `Ready` counted as absent, with their earlier statements | The verifier reports them as admitted |

False statements gain nothing from the first fix, because a worker could also disconnect before it makes them.

**Tests.** `test_stage_leaves_a_link_that_drops_large_frames` and `test_verifier_is_not_blamed_for_workers_that_are_slow_to_get_ready`.

**Cost.** The verifier's report also lists its admitted workers. It was not measured.
