# Two of four workers could give a strike

**Found by** reading the rules, and first listed in [worker-states](worker-states.md).

**Symptom.** Two equal wrong digests outvoted an honest claim in a stage of four, if the fourth worker was late, or a neighbour had made it a violator.

**Cause.** A strike needed only a quorum, which is two there.

**Fix.** It also needs a majority of the live voters. Violators count toward that majority, though not toward the quorum.

**Cost.** A dispute among 30 workers takes 16 equal digests in place of 11, and so does a probe.

**Tests.** `test_p7_two_of_four_live_workers_give_no_strike`, `test_minority_of_the_live_voters_neither_strikes_nor_overrules`.

## Related suspicions

Each was tried once in the harness. None gave an honest worker a strike that another worker had caused.

| Suspicion | Result |
|---|---|
| A neighbour's cancelling gradients trip the checksum of a wide first stage | They do: two honest uploads were violations. The run had 2 refusals in 14 attempts, and both attackers were evicted. Now `test_p7_false_reviewer_and_cancelling_neighbour_strike_no_honest_worker` |
| A checksum violation counts against a worker that took over wrong hand-offs | Not reproduced: the forger was refuted first. The property tests make any workers violators, and find no honest strike |
| A fault that shows only in reviews | One strike, and no eviction. Now `test_p9_transient_fault_that_shows_only_in_reviews_evicts_no_worker` |

In a stage of exactly two members, a violation still replaces the second vote, also if a neighbour has caused it. That takes a hostile half of the stage.

## What an independent review found

The majority rule also stopped the eviction of gross attackers that are half of a stage: with 2 of 4 sending zeros, 38 steps committed and nobody left. The history checker had been given an exemption for it, on the wrong
belief that such a stage stalls. The exemption is deleted. A violation now decides an exact tie, which gives no minority a strike, and the quorum is still required. `half_of_a_stage` in `tests/testing/test_collusion.py` shows it for 2 of 4 and 3 of 6.

Three gross attackers of five still stay and stall the stage, where release 0.6.0 evicted them. That case is expected to fail. Leaving violators out of the majority would evict them, but a neighbour can make honest workers violators, and two attackers of five could then give strikes.
