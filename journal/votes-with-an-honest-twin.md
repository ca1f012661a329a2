# Forged votes with an honest twin (not fixed)

A verifier sees who is live, when each worker joined, and which digests are equal. It cannot tell which digest is true, because it runs no pass. So if two histories differ only in
which workers are hostile, every voting rule gives both the same verdict. Each open failure has such a twin, in which a promise or a passing test demands the opposite verdict.
A model tester has read these arguments, and refuted the fourth on real processes. That attack is [now fixed](shrunken-donor-was-a-quorum.md).

| Test | The attack | Its twin | What a fix would break |
|---|---|---|---|
| `one_honest_voter_of_three` | Two colluders send A, and an honest worker sends B | Two honest workers send A, and an attacker sends B | The eviction of 1 attacker of 3. To refuse the step and keep the dissenter lets one worker stall any small stage for good. To refuse it and evict the dissenter commits the next forgery |
| `no_quorum_after_single_visitors` | Two colluding first members remain after four visitors | Two honest first members do | That a stage goes on after visitors. These colluders were the whole stage at its start, and could commit then |
| `eleven_colluders_that_replace_members` | 11 colluders replace 11 of 30 members, and all others go offline | 11 honest newcomers do | A quorum of 14 stops it, but then 12 live workers of 30 stall after ordinary turnover. Without any cap, all 30 stall after 60 replacements |
| `remain_in_a_shrunken_donor` (fixed) | Moves leave two colluders in a donor of six | They leave two honest workers | That a shrunken run [spreads to 2, 2 and 2](voters.md#a-shrunken-run). It now stalls at 3, 2 and 1 |

The two stalls are the same pairs with the other choice. In `turnover_of_a_small_stage`, 4 of 12 members are live, and in `remains_of_a_crowd` at most a third of the highest attendance is.
The live workers can be exactly the hostile third, so no simpler rule can end those stalls and keep the guarantee.

The first three attacks need colluders that were over a third of the workers that were live together at some time. The last did not.
We first wrote that it takes the operator's evictions if the stages have one size. That hid how easy it was: two ordinary outages suffice for stages of 6, 5 and 5.

A twin shows only that no rule is both safe and live in the two histories. It does not show that a forgery must be committed, because a stall is safe in both.
That holds for the first row too: refusing a step that one of three voters disputes would stop the forgery. We keep the majority there by choice,
because 1 attacker of 3 is within the bound and must be evicted, while 2 of 3 are outside it. In the fourth row both histories are within the bound, so the stall is right.

What would tell the twins apart is more than digests: a bisection of the disputed pass down to one operation that the verifier repeats, or a trusted worker.

## The skipped cases of the property tests

`was_quorum_before_turnover` skipped 993 of 2,964 cases, and 98 of them had a forgery or a false strike. By its definition, their colluders exceeded a third of the members after some arrival, which is the second row above.
The tests now remove colluders until they are within the bound, and skip nothing. No case fails. The tests did hide another bug, by never letting a worker [return during an attempt](returning-members-are-a-majority.md).
