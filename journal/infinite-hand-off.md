# Auditors confirmed an infinite hand-off

An independent model tester of verification found that a `bfloat16` hand-off of `+inf` never gave a strike. It was dropped as a violation, and its peers seemed to reproduce it.

`measure_cells` clipped the infinite centers and the infinite radii to the same value, so each cell contained every positive
number, and negative ones were within the tolerance. A non-finite value is an exact claim of the largest float32, with no radius.

`test_huge_or_non_finite_constant_exceeds_the_tolerance` shows it for each codec.
