# A commit used an evicted worker's audit of the held-out loss

An independent model tester of the run's history found it, by evicting the only auditor of a held-out sample before
the commit.

**Cause.** The verifier checked the producers of held-out results for evictions, but not their auditors, and only until
its last round.

**Fix.** Each round replaces the reviews of evicted or struck workers. The report names every worker on whom the losses
rely, and the coordinator omits the loss if one is evicted when it appends the commit. The next attempt measures it again.

**Test.** `test_held_out_loss_of_an_evicted_auditor_is_measured_again` in `tests/testing/test_eviction_records.py`.

**Cost.** After such an eviction, the held-out samples are computed again.
