# An empty share omitted a retest

Found by [simulator seeds 7139 and 8376](late-evictions-in-the-simulator.md).

**Symptom.** An attacker with a strike was selected, but sent no result for 8 and 3 attempts, and left late.

**Cause.** A selected worker gets no shadow share, and `Router` can draw no microbatch for it.

**Fix.** A selected worker that needs an admitted retest is among the first that `Router` draws, in each attempt that its last strike does not cover.
Both seeds then passed, and so did 5515 at a79e2bd.

Seed 145 showed the same gap after [another fix](delayed-audits-take-goodput.md) had shifted its trace. A `stale` attacker passed one admitted share
after a restart, and was then selected for six attempts without a wrong result. The rule now applies to every selected suspect, and the seed passes.

**Cost.** Such a worker gets one of the first microbatches however slow it is, so an upstream ally can predict that part of the route. Its share is always audited.

**Test.** `test_p4_selected_worker_that_needs_an_admitted_retest_gets_a_microbatch`.
