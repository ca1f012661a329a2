# A slow verifier gave its workers failures

**Found** at full shape: a verifier that ran 50 ms of every 500 ms called 12 honest workers late in 300 s.

**Cause.** Deadlines count timer ticks, so a pause passes none. But the sum of a worker's delays uses the loop's clock and the measured uplink, and the verifier's pauses enter both.
The log said "its delays add up to 32 s" after 8 s of pauses.

**Fix.** Relays already had a window in which no failure is recorded. A verifier now opens it when one of its ticks is 0.25 s late, and while the leader [finds it slow](slow-verifier.md).
A queue on its own link is no reason by itself, because hostile workers can cause one.

**First try.** The window opened after a second in which the process had mostly not run. A worker still got a failure at the second pause, because the sample straddled the first.

**Cost.** While a slow verifier cannot be replaced, a worker that withholds results gets no backoff there. Peers still take over the tasks of workers that seem late.
A slow link is excused only from the leader's first finding on, about one step after it begins.

**Test.** `test_stage_stays_on_a_slow_verifier_that_the_run_needs`.
