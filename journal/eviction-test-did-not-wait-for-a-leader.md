# The test of an interrupted eviction did not wait for a leader

Found by the model that fixed the upgrade's data checks, in a test run on a loaded machine.

**Symptom.** `test_evict_asks_for_a_repetition_if_the_leader_ends_after_the_eviction` ended before its restarted coordinator led.
With that coordinator suspended for 6 s, it fails with "no coordinator leads the run".

**Cause.** The test waited for a current status with a `leader`. The stored status of a stopped run is current too, and names the last leader. The product was right.

**Fix.** The test waits for `leader_unix_time`, which only a leader sets. It then passes with the same suspension. Its assertions are unchanged.
