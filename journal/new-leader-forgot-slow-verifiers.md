# A new leader forgot slow verifiers

**Found by** a model tester with 16 × 30 workers. 26 s after a change of leader, three stages returned to verifiers that had lost them for slowness. That cost 23 s.

**Cause.** A verifier's backoff existed only in the leader's memory. The same held for the backoff after repeated local failures, and after workers could not reach it.

| Option | Result |
|---|---|
| A ledger record for each backoff | Not built. It changes a stored format for an optimization, and a slow verifier delays that very record. |
| A new leader returns no stage for 100 step times | Not built. A healthy verifier that restarted with the leader would idle that long, beside one with two stages. |
| Each poll leaves the backoff with its verifier, and a leader adopts it from the first report | Chosen. |

A poll has no backoff until its leader has read the stored one, so a lost first reply erases nothing. The time without a leader does not count.
A verifier that restarts while there is no leader starts without a backoff, as all did before.

**Cost.** Two bytes in each poll and report, and about 150 during a backoff and for two hours after it. A restart of the coordinator no longer ends a backoff.

**Test.** `test_new_leader_continues_the_backoff_of_a_slow_verifier`, for one and two restarts. Both fail if the verifier does not store the backoff.

**On real processes,** a second model tester killed the coordinator: the stage returned after 61 s, against 10 s without the fix. If the verifier was killed too, it still returned after 10 s. The manual says so.
