# Allies at a later stage suspended all strikes at a stage

Found by an independent model tester of the verification, on real processes. A steady `zeros` attacker lasted 30 to 35 attempts, and 7 in the control.

**Cause.** Allies took turns sending one token just below 2²⁴, which is only an outlier at their stage. The honest input gradients of the previous stage then
exceeded the limit. Their workers counted as violators even after the operands were refuted, and a violating quorum lets no dispute blame anyone.

**Fix.** A violation on unconfirmed operands still counts at once, but provisionally. It is excused if its operands fail an audit that has no timeout.
That alone leaves the violations of the open attempts. So for 50 attempts after an excuse, a worker's violations need confirmed operands, unless they are
most of its results in the cohort. Violations of most of a cohort always count. Until a neighbour's operand fails an audit, all count as before.

An excused violation also no longer keeps an admitted share from passing, which had let a neighbour prolong an honest worker's series of strikes.

| Rejected | Reason |
|---|---|
| Count only violations on confirmed operands | [Too late](discounted-reviews.md) to protect one honest worker from three attackers |
| Let only confirmed violations prevent the refutation of a claim that is a violation | Built, and it evicted the attacker too. With an outdated baseline, three gross attackers of five then gave honest workers strikes |
| Defer each strike until all open violations have a verdict | Not built. It adds up to the number of steps in flight to each of five strikes |
| Excuse them for the upload checks too | Those checks blame no honest worker, and an ally could turn them off |

**Cost.** After an excuse, a hostile quorum that corrupts at most half of its results counts only once their operands are confirmed. Such a quorum can
outvote honest workers without any violation too. The first framed attempts still suspend strikes until their audits end. Allies can still cause a violating quorum
if they supply most operands of a cohort, or of each of a quorum's shares. That is likelier with one microbatch in a share, and was not measured.

**Tests.** `test_p4_gross_attacker_is_evicted_although_allies_give_its_peers_violations`, `test_hostile_majority_does_not_outvote_honest_violations`,
`tests/verifier/test_violations.py` and
`test_violation_that_a_neighbour_caused_does_not_fail_an_admitted_share`.
