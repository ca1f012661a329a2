# An expected failure accepted any violation

**Found by** a model reviewer, by reading `tests/simulator/test_open_seeds.py`.

**How it showed.** Four seeds were expected to raise `ViolationError`, so a lost commit or a committed forgery in them would have passed.

**Cause.** The marks named only the type. The checker also raised only the history's first violation, in place of the error that had ended the run.
A pattern alone would thus have accepted a late eviction that was followed by a lost record.

**Fix.** `ViolationError.violations` has all of the history's violations, and the error that ended the run. A seed is an expected failure only if each of them matches its bug.

Two marks in `tests/testing/test_probation.py` were not strict, since their bugs show only for some draws: in 4 and in 2 of seeds 0 to 5.
One of them had stopped showing its bug with its only seed. Both now try up to 12 seeds, and are strict.

**Test.** `test_known_violation_hides_no_other_one` adds a skipped fsync to a late eviction.
