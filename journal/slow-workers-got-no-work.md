# Slow workers could stay without credit for good

Long runs without attackers showed it: up to 965 steps without credit, and two workers with none in 7,000.

**Cause.** Admitted work goes to the fastest uplinks, and audits avoid slow links, so a worker that is slow in both directions got neither.
A worker with one failure in 100 attempts was in backoff for 80% of the time, 512 attempts at once.

**Fix.** In the last 4 of every 256 attempts, each live worker is selected once, also in a backoff for failures. All stages use the same attempts,
so that the delays coincide. Selecting each worker after its own waiting time would instead slow nearly every step of 480 workers.

The exceptions are a worker in its probation or suspension, one that has not passed a share since its last failure, and a link whose transfers
take over 8 times the median plus the task timeout, or 32 times in every fourth period. Without the last, one worker could choose
the length of those steps. Of the emulated home uplinks, one in 100 is over 8 times slower than the median, and one in 17,000 over 32 times.

**Not changed.** The backoffs stay as long, because an attacker can imitate any honest pattern of failures. Short pauses
[are no failures](short-pause-caused-backoff.md), and nor is a [clean exit](clean-exit-was-a-failure.md).

**Test.** `test_slow_worker_and_worker_in_backoff_get_admitted_work_in_each_period` in `tests/verifier/test_deadlines.py`.

**The first fix was incomplete.** An independent model tester found that a selected slow worker often got no microbatch, because its
expected share was below one. And one old strike excluded a worker during every later backoff, because its evidence is never cleared.
The router's sequence therefore begins with these workers. If they outnumber the microbatches, those that have waited longest come first.
On real processes, an uplink of 0.3 Mbit/s still missed one of three periods: its deadlines assumed the stage's minimum rate.
They follow its own estimates in these attempts. Another tester then stopped all commits for 12.5 s with an uplink of 0.022 Mbit/s,
because the limit on the transfers omitted the hand-offs and the challenge. It counts them. `tests/verifier/test_periodic_selection.py` shows all four.

**Cost.** Up to 4 of every 256 attempts run at the speed of slow links.

## Open: `slowest_uplink`

A step waits for each admitted upload. Any limit on that wait therefore starves some link (P5), and without one, a worker chooses the length of a stall (P9).
These attempts to move the limit were not kept:

- **A limit of 128 times the median in every 16th period.** On real processes, an uplink of 0.08 Mbit/s among three of 8 Mbit/s had its first microbatch
  committed in that period, but no step committed for 32 s. On the harness, with that limit in every period, an uplink of 1/100 was selected in neither of two periods.
  It was in a shadow share of over 20 attempts, lacked the newest weights, and had not passed a share since its last failure.
- **In addition, no periodic shadow share just before the selection, and no routine audit during the challenge of a prefix.** That uplink then contributed in one
  of two periods. So did one of 1/25, which had contributed in both. Both still got failures.

So a slow honest worker gets failures even without admitted work, and can miss a period within the limit too. On real processes, the verifier logged 24 late
`GRADIENT` requests of one worker in 3,900 steps. The cause is not established. The next attempt should begin there.
