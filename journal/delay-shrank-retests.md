# One delay shrank a suspect's retests to one microbatch

**Found by** an independent model tester of the audits. Attackers that zeroed 30% or 50% of their activations, and delayed one task, took 21 to 32 attempts to evict.

**Cause.** The size of a shadow share followed the worker's longest recent computation, and a share of one microbatch often passed.

**Fix.** The delay only sizes the first part of the share. Unless a result of that part is flagged, the worker gets the remainder.
Six attackers in three runs on real processes took 12 to 18 attempts.

**What failed.** Full shares only after the suspect had passed a small one: up to 24 attempts, because [one late pass](late-retest-ends-a-series.md) is enough.

**Cost.** A late worker's share takes longer if its hand-offs are not flagged.

**Open.** A slow link or a declared `max_share_size` still shrinks the share, because an honest worker may be unable to do more.

**Test.** `test_p4_late_worker_that_zeroes_half_of_a_share_passes_no_retest`. Its case `declared_share_limit` is expected to fail.

**Why that case has no fix.** With a limit of one microbatch in an attempt, the attacker never reaches the second, which it would zero. In seeds 0 to 3, it altered
results only in two consecutive attempts, and none was committed. An honest worker with one transient fault and then a shortage of memory
sends the same messages, and P9 forbids its eviction. It may decline a larger share too. This is [the attacker that pauses](suspension-protected-attackers.md#what-no-policy-can-evict-in-20-attempts).
