# Each strike postponed the backoff of the one before

**Found by** an independent model tester of the verification. A worker sent zeros every 50 attempts, each followed by a task error.
It had admitted work in 197 of 210 steps that should have been in backoff.

**Cause.** A strike postpones the backoff for a failure of its own share, so that admitted work is retested. A new failure made
every running backoff look like that one.

**Fix.** The record keeps the end of the last strike's backoff, and no strike postpones that once it has begun. On real processes, the same attacker
has admitted work in 0 of 210 steps.

**Test.** `test_strike_does_not_postpone_the_backoff_of_an_earlier_strike`.

**Cost.** One more field in a worker's record. It was not measured.
