# The checkers were weaker than the promises

An independent model reviewer compared each checker with its promise. Several had been relaxed after a failure.

| Check | Accepted | Requires |
|---|---|---|
| Eviction deadline | Any number of attempts in which the attacker, or two of its peers, had no result | 20 attempts from the first corrupt result. Only the fault injector's own outages are exempt |
| An attacker's first task after the faults | 40 attempts | 20 |
| Strike score | Any merge that the product reported | Only decay |
| Durable strikes | The same text in any record or loaded state, at any time | In the simulator, that attempt's strike in a confirmed record before the worker is told. On real processes, the text in the ledger or in a state that it names |
| Baselines | Any microbatch that the seals passed | In the simulator, no violation, and an outlier only after a peer's repetition |
| Honest participation | One honest worker in the stage | With up to four attackers, one for each microbatch. Five can be a worker and all its auditors |
| Collusion tests | Honest strikes | None |

The simulator's `collusion` scenario has attackers that use the same attack, confirm each other and suspend themselves.
With it, the strict deadline [failed once](probation-and-suspension.md#what-failed), and the policy was changed.

The first check of baselines had a false alarm: an accepted result can be flagged later, as the reference of a shadow share.

**Tests.** `tests/promises/test_history_checker.py`, and the planted bugs `skip_shadow_shares`,
`announce_pending_strikes` and `learn_from_violations`.

**Cost.** None for a run, because the checkers are test code. Their own time was not measured.
