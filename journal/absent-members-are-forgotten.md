# Colluders became a quorum while honest members stayed away

Known by calculation from the design of the [quorum](commit-quorum.md).

**Symptom.** If 7 honest workers of 30 were absent for 1,000 commits, 8 colluders were a quorum.

**Cause.** Absent members were forgotten, so that a shrinking run would not stall.

**Fix.** An absent member leaves only when a newcomer replaces it, or by an eviction. A verifier cannot tell a stage that has shrunk to 8
honest workers from one that has shrunk to its 8 colluders, so any longer period has the same fault. While `verification.min_live_workers`
is a number, the operator vouches for the remaining workers, and members are still forgotten. That keeps the documented repair of a
mass departure.

**Cost.** A stage that shrinks to a third of its largest size stalls until the operator acts, however slowly it shrinks.

**Test.** `test_gradual_departure_gives_colluders_no_quorum` in `tests/testing/test_collusion.py`. It replaces a test that asserted the fault.
