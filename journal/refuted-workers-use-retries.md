# Attackers used up a sample's retries

An independent model tester of collusion found it. Three workers sent zeros in two attempts each, timed for the
requeued samples, and 4 to 9 samples were dropped for good.

**Cause.** Every violation used a retry, unless its worker was already evicted.

**Fix.** A violation uses a retry only if its operands are confirmed, and no result of its worker in that direction
is refuted. The first condition is needed because a neighbour can make an honest result a violation that peers
reproduce. Requiring that peers reproduce it was rejected: a sample on which nothing is finite would never be dropped.

**Cost.** An attempt with a violation has two more round trips and one more round.

**Test.** `test_violations_of_a_refuted_worker_drop_no_sample` in `tests/testing/test_hostile_minority.py`.
