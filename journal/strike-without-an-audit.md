# Late shadow shares gave either an unaudited strike or no verdict

**Found by** two independent model testers. One delayed its shadow shares on real processes. The other read that the first
fix could strike an honest worker, which a harness test then reproduced with an injected flag.

**Cause.** Workers keep at most 20 versions of the weights, and with the `float32` codec or a large stage far fewer. A share that
took longer could not be audited. A suspect's late violation therefore counted as a strike, although honest results can be
violations too. Late noise in an upload's prefix, which has no checksum, counted as nothing.

**Fix.** Each `WeightsDelta` names up to 8 older replicas that running shares need, and the workers archive these in system memory.
A share of any age gets an ordinary audit and dispute, and the unaudited strike is deleted. Workers whose last shares missed
their verdict come first, so that colluders cannot occupy the archive for each other.

A share counts as outdated when fewer than a quorum have its weights. It was fewer than two, which two allies could prevent by
declaring old hashes.

**Rejected.**

- *Audits in advance.* The sample of an upload depends on its payload, which has not arrived.
- *An archive on every worker.* At 7B, a replica has 1.7 GB or more. Requiring that would exclude honest volunteers, to evict
  attackers that get no admitted work. A worker archives only what fits beside its largest share.

**Cost.** Spare system memory. If no quorum has any, a share that outlasts the recent weights still gets no verdict.
The copies between a GPU and the archive have not been run on a GPU.

**Tests.** `test_p9_honest_violation_that_outlasts_all_weights_gives_no_strike` and
`test_p4_shadow_shares_that_outlast_the_recent_weights_are_audited` in `tests/testing/test_probation.py`.
