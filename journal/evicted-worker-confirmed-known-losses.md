# A commit relied on an evicted worker's known losses

Suspected by a model that read the code, and reproduced in the harness.

**Symptom.** The only worker that had answered the test input rightly was evicted during the attempt, and the step was committed.

**Cause.** The check ran once in an attempt, and did not record whose answer was right.

**Fix.** Each round repeats the check if that worker is evicted. If it is no contributor, the commit names it as an auditor of at least one microbatch,
so the ledger refuses the commit after a later eviction.

**Cost.** One more round trip after such an eviction.

**Test.** `test_p3_no_commit_relies_on_the_known_losses_of_an_evicted_worker`. It was not run on real processes.
