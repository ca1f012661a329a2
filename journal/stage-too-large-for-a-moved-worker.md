# A worker that moved to a larger stage had no remedy

Suspected by an independent model tester of the volunteer's client.

**Symptom.** The end stages need more memory. A worker that fits only a middle stage exits at each start once it is assigned to an end.

**Fix.** The error names a smaller stage, and the invitation that pins a worker to it. The worker is not moved back: memory is a worker's own claim,
so attackers could use it to [select their stage](rebalancing-gives-attackers-a-quorum.md). The end stage gets another worker, as after any that does not arrive.

**Test.** `test_memory_error_at_an_end_stage_names_a_smaller_stage`.
