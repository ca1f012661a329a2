# A refusal's cause outlasts an outage of the workers (open)

**Found by** a model tester, with 256 workers. After all were killed and had returned, `status` said "no verified live worker" for over 110 s, above a table with 117 live workers. After another outage it advised a lower quorum for 130 s. On one machine, it lasted 20 and 28 s.

**Cause.** `Leader.find_stalls` reports the last refusal until the next attempt ends or is overdue.

**Not fixed.** A refusal has only a text, so the leader cannot tell which causes have ended. Dropping all of them when an attempt opens would hide a fault that refuses every attempt, as in [an earlier rejected fix](status-named-past-causes.md). No fix was tried.

**Test.** `test_cause_of_a_refusal_ends_when_the_workers_return`, an expected failure.
