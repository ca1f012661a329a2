# With exactly a quorum live, most attempts were refused

An independent model tester of honest runs found it. With 3 of 6 members live in each of 8 stages, 23 of 24 attempts
were refused: "2 of 6 members answered, and a step needs 3".

**Cause.** For each missing auditor, the verifier drew one random share. If the only worker left to ask had computed that
share, it refused the attempt.

**Fix.** It then offers a group of every accepted share, and refuses only if nobody can audit any.

**Test.** `test_exactly_a_quorum_of_live_workers_refuses_no_attempt` in `tests/testing/test_hostile_minority.py`.

**Cost.** More draws, only in an attempt that would otherwise be refused. It was not measured.
