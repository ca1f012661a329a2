# Newcomers without the weights prevent strikes (open)

Found by an independent model tester of the verification. With 3 members and 3 newcomers on very slow downlinks, an attacker sent zeros in 199 attempts without a strike. None of them was committed.

**Cause.** A strike needs more than a third of the connected workers, and those without the weights cannot vote.

**Why counting only the voters is no fix.** Take 3 honest members, 4 fast hostile newcomers and 5 slow honest ones. A third of the stage is hostile, but so are 4 of the 7 voters, who
would evict the honest members. The verifier sees the same in both cases: a majority of the voters that is at most a third of the stage. Evicting honest workers is the greater harm.

**Failed attempts.** Both evicted the attacker of the test, and both were discarded after a harness run of that stage of 12 workers, in which the present rule gives no strike.

| Attempt | The 3 honest members, within 12 attempts |
|---|---|
| Take the quorum of a dispute from the members alone | All had a strike, and 2 were evicted |
| Do so only for a claim with a violation | No strike at first. With an outdated baseline, which makes violations of honest results: the same as above |

Steps could instead wait until the newcomers can vote (not built). But any worker can start a dispute, and a slow download exceeds the budget of waits, so one attacker could stall the run.

**Cost.** The attacker's shares are repeated or dropped until the newcomers have the weights, or leave.

**Test.** `test_p4_attacker_is_evicted_while_newcomers_lack_the_weights` is expected to fail. `test_p7_hostile_majority_of_the_voters_gives_no_strike` fails with either attempt.

**Later.** [An earlier list of the members](voters.md) now votes in this case, and both tests pass.
