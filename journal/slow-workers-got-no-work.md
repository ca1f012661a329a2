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
