# A short `failover_seconds` failed healthy verifiers

Seen once by an independent model tester of the ledger, at 0.15.

**Cause.** The leader counts silence in ticks of 0.2 s, so each tick exceeded the timeout.

**Fix.** A verifier's timeout is at least five ticks. A run file with less than 0.4 is also refused.

**Test.** `test_failover_seconds_below_the_poll_interval_fail_no_healthy_verifier`.

**Cost.** A verifier's failover takes at least 1 s, whatever the setting. It was not measured.
