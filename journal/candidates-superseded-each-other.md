# Candidates superseded each other for ever

Found by an independent model tester of client histories under faults.

**Symptom.** Three machines had a verifier and a coordinator each, and etcd was on a fourth. After a power loss, one stayed off and dropped packets.
No coordinator led for 150 s. Stopping one of the two ended the stall.

**Cause.** Each poll waits for the silent machine, so a candidate chose its epoch from replies that were 4 to 6 s old, and needed 6 s more to finish.
Two candidates chose the same epoch, or one superseded the other. The jitter between rounds is only 0.125 s.

**Fix.** If the run has a standby, a candidate that needs a witness polls the mirrors that have replied once more, just before it requests promises. If they have promised an unfinished epoch to another candidate,
it defers for two rounds, which last at least as long as that candidate's remaining polls. It defers for at most two rounds for each coordinator,
so one that keeps failing cannot exclude the others. No safety rule has changed.

**Rejected, by reasoning only.** A random backoff in proportion to the round also delays a candidate that has no rival, and a round can include a long copy.
Deferring without the further poll leaves the ties.

**Result.** Seconds until two more records are confirmed, in virtual time, with 20 seeds and up to 150 ms of latency for each node:

| Fault | Before | After |
|---|---|---|
| The one above | over 200 in 16 seeds | median 18.3, maximum 20.5 |
| The same with five machines, of which two stay off | over 200 in 15 seeds | median 17.9, maximum 20.7 |
| A verifier is replaced while another is silent, with three coordinators | median 43.4, over 200 in 1 seed | median 32.7, maximum 33.7 |
| All nodes restart | median 1.2, maximum 2.6 | the same |
| The leader fails | median 3.2, maximum 4.0 | the same |

**Cost.** One more round trip in such an election, and two more rounds after another candidate has failed.

**First version.** It applied to every election with a standby, and raised the median failover to 3.4 s. Its timing also led simulator seed 108 to a violation of P4:
an attacker that withheld its audits remained for 25 attempts, of which 14 were refused while one of its two peers was late.
That matches the known issue of an absent peer in a stage of three. The narrower fix leaves that seed's elections unchanged, and does not fix the late eviction.

**Second version.** It requested the epoch that it had chosen before the further poll, even if that poll showed a later promise. The test of a failing candidate showed this, and was at first given a longer interval.
An independent model tester of the fix found 12 failures in 30 seeds at the original interval, against 3 before the fix. With the epoch raised above the polled promises, none fails, and the test has its original interval.

**Tests.** `test_concurrent_candidates_elect_a_leader_despite_a_silent_machine`, and `test_candidate_that_keeps_failing_does_not_exclude_another` for the bound.
