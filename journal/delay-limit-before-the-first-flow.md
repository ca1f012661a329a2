# The first attempt replaced most workers of a large stage

**Found by** two model testers with 2 × 128 workers. The first attempt took 335 s in one run, and had not committed after 451 s in the other. Later steps took about 22 s.

**Cause.** A worker is late if its delays add up to half of the last flow, and at least 0.75 s. Before the first flow only that minimum applied, although the flow took 37 s.
One stage gave up on 77 workers within 30 s, and the repetition of their work took five minutes. The same held after each load of a stage.

**Fix.** The sum has no limit until a flow has been measured. Each request keeps its deadline, so an attacker gains only delays within the deadlines of one attempt.

**Result.** In [one run](final-checks-of-0.7.0.md#128-workers-a-stage), the first attempt took about 120 s.

**Test.** `test_sum_of_delays_is_limited_only_by_a_measured_flow`.
