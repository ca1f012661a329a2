# Refusals made a built-in attacker honest again

**Found by** the simulator: about one seed in 100 reported an attacker that outlasted 20 attempts.

**Cause.** An attack applied to tasks whose expected step was at least its `start_step`. With several steps in flight, refusals
lower that step. In seed 28, the attacker forged one upload in attempt 5, passed every shadow share up to attempt 16 with correct
results, and was evicted ten attempts after it resumed. [No policy can evict](suspension-protected-attackers.md) for the first fault alone.

**Fix.** An attack that has begun continues in all later attempts. A restart of the attacker's process still resets it.

**Test.** `test_attack_continues_if_refusals_lower_the_expected_step` in `tests/testing/test_attack.py`.
`test_unanswered_challenge_is_answered_before_start_step` covers the opposite fault, in which that attacker withheld its claims from step 0.

**Cost.** None for a run, because only the simulated adversaries changed.
