# Workers that left during a stall blocked a takeover

Suspected by an independent model tester of blobs, and reproduced in the simulator.

**Cause.** A stage's memory is estimated for the contributors of the last commit, and only a commit changed that count.

**Fix.** Once the owner has failed for 90 s, the count is at most that of the workers that still ask for it. Workers that return later
can exceed the substitute's memory, as newcomers can on any verifier.

**Test.** `test_workers_that_leave_in_a_stall_do_not_block_a_takeover`.

**Cost.** Such a takeover still waits 90 s, and returning workers can exceed the substitute's memory. It was not measured.
