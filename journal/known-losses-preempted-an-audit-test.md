# The test of quiet attackers failed when known losses gave the last strike

Found by a run of the whole test suite.

**Symptom.** `test_quiet_attacker_is_evicted` expects the evidence `audit` for a worker that scales its losses by 0.98. In 3 of 6 runs, that worker was rightly evicted with the evidence `known_losses`.

**Cause.** The evidence names the check of the last strike, and both checks refute this attacker.

**Failed attempt.** The test first accepted both names. An independent model tester showed that it then passed 5 of 6 times on a build whose audits ignore losses.

**Fix.** The test keeps its assertion, and disables the dispute of known losses, so that only audits can evict. It passed 9 of 9 times, and fails on that build.

**Cost.** None. The product is unchanged.
