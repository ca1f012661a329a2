# Auditors confirmed an infinite hand-off

An independent model tester of verification found that a `bfloat16` hand-off of `+inf` never gave a strike. It was dropped as a violation, and its peers seemed to reproduce it.

`measure_cells` clipped the infinite centers and the infinite radii to the same value, so each cell contained every positive
number, and negative ones were within the tolerance. A non-finite value is an exact claim of the largest float32, with no radius.

My first fix removed only the radii of those values. An `int8` payload with infinite outliers and two huge scales still passed most audits, because
the smallest outlier limits the other radii. Such a microbatch has no radii at all.

`test_huge_or_non_finite_constant_exceeds_the_tolerance` and `test_infinite_outliers_do_not_widen_the_other_cells` show it.

**Cost.** An audit also tests each hand-off for non-finite values. It was not measured.
