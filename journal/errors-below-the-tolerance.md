# Errors below the tolerance are committed (open)

The attack matrix found it. An audit accepts a relative error of 2 × 10⁻⁴, because honest float32 results differ.

A lower tolerance was examined in harness runs of 3 × 4 workers and 30 steps. Honest claims deviated by at most 1.9 × 10⁻⁶, and the test's drift by 1.1 to 3.1 × 10⁻⁵.
A tolerance of 5 × 10⁻⁶ would separate these, but not a drift that is ten times smaller. [Other models](float32-agreement.md) have larger honest errors, and no GPU has been measured.
The cost would be disputes among honest workers. Only bit-identical arithmetic on all devices removes the tolerance.

Upload errors just above it start no free disputes: with deviations of 4 × 10⁻⁴ to 3 × 10⁻³, 9 of 9 attackers left within 10 attempts, and none of their uploads was committed.

`test_error_below_the_tolerance_is_rejected` is expected to fail.
