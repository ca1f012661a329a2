# An outage hid the next stall

Found by an independent model tester of the core.

**Symptom.** At 8 steps in flight, etcd paused twice for 20 s, with 8 commits in between. `status` reported `training` throughout the
second pause. Afterwards, its step time and its remaining time were 23 times too long.

**Cause.** An outage prolongs every open attempt, so one outage supplied 7 of the 9 durations of a median.

| User of the durations | Fix |
|---|---|
| The age at which an attempt is overdue, the step time, the remaining time, and the wait for a retest | The samples are 9 attempts that do not overlap. An outage is in at most one. |
| The age at which `Prepare` is a stall, which came from the last step alone | It comes from the same samples. |
| `Leader.find_stalls`, which reported nothing before that age | The ledger's stall cause counts at once. |
| The sleep that spaces attempts, which after two outages could last a tenth of their length | It ends when no attempt is open. |

On real processes, `status` now reports the second pause after 1.2 s, like the first, and the step time stays at 0.09 s.

**Cost.** The estimate follows a real slowdown after five durations of an attempt, where it took five commits. So that this gives no false stall,
an attempt without a known cause is overdue only if the last commit is equally old. That can delay such a report by one duration.
If most recent attempts contain an outage, that is their usual duration.

**Rejected.** The lower median would also discount an outage among only two samples. It shifted the simulator's traces, so that seed 82 met
[an open bug](late-evictions-in-the-simulator.md), and the median stayed as it was.

**Tests.** `tests/coordinator/test_stall_after_outage.py`.
