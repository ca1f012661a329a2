# One late link sample disabled a worker's delay budget

**Found by** an independent model tester of the verification. One worker in ten answered its first link sample 0.3 s late, and
then delayed every task by up to 0.2 s. It was never late, and 22% to 50% of the goodput remained.

**Cause.** A downlink has two estimates. The one that selects workers subtracted the round trip, and stayed high. The one that
excuses a slow transfer did not, and became low. The worker controls its round trip.

**Fix.** Both subtract it. A worker that shows a slow downlink is treated as slow, and one that shows a fast one has no excuse.
A sample that ends in a task error is timed too.

The same tester read that a hostile third could set the reference downlink, and so exclude every honest worker as slow.
The reference is the next slower link.

**Cost.** None was measured.

**Tests.** `test_inflated_round_trip_excuses_no_delay_of_a_task` and `test_hostile_third_with_the_fastest_downlinks_excludes_no_worker`
in `tests/verifier/test_pool.py`.
