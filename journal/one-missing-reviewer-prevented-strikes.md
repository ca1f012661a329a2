# One missing reviewer prevented every strike

**Found by** seeds 539, 1282, 1693 and 1738 of the simulator. One of a stage's three workers was absent, and a gross attacker lasted up to 29 attempts.

**Cause.** The remaining reviewer [could be the hostile one](few-reviewers-outvoted-honest-workers.md), so it outvotes nobody.
Steps still committed if the attacker audited honestly.

**Fix.** If a dispute lacks exactly one reviewer, the claimant repeats the work too. If that agrees with the reviewers, a quorum refutes the
claim. An honest claimant reproduces its claim, whatever the reviewers send. Its repetition confirms nothing and blames no peer.
While a retest lacks the peers for a verdict, attempts also [wait](retests-did-not-fit-the-deadline.md) for them.

**Cost.** One more repetition in such a dispute.

**Open.** A claimant that forges or withholds this repetition looks like an honest worker with a hostile reviewer, and gets no strike.

**Tests.** `test_p4_attacker_is_evicted_while_one_of_its_two_peers_is_absent` and `test_claimant_completes_a_quorum_only_if_it_agrees_with_the_reviewers`.
