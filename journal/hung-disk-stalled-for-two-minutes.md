# A hung disk stalled the run for two minutes

This was a known issue of 0.4.0. The disk probe had a fixed timeout of 120 s, because it can wait behind a large sync.

**Fix.** The timeout is 20 s plus four times the slowest of the last 600 probes, and at most 100 s. A slow disk therefore earns a longer
one.

**Cost.** A disk that suddenly needs over 20 s causes one needless failover. How often was not measured.

**Test.** `test_stages_leave_a_hung_disk_within_half_a_minute`.
