# Backdoors without routine audits

The attack matrix found that backdoors succeed at `audit_fraction` 0, and sometimes at 0.1. This is not fixed.

A verifier runs no pass. All that it knows about an upload without a peer is the checksum, which is at most `256 * 255 / 2` linear constraints,
and how the upload compares with others. A forger projects its change out of those constraints, and keeps the usual norm. Comparing directions
cannot close the gap: the result is what a share with other samples could give, and an honest share with rare data must pass. Only a
repetition on the true operands tells them apart, and the setting is the probability of one.

At a fraction `f`, a forger therefore commits about `1 / f` claims before its first strike, after which all its work is audited. The default is 1.

`attack_matrix.py damage/upload/null_space_one_claim`, 64 microbatches, two routine auditors, one seed:

| Fraction | Committed | Payload | Attempts to evict all 12 |
|--:|--:|--:|--:|
| 0 | 639 | 0.984 | 91 |
| 0.1 | 12 | 0.004 | 8 |

One seed does not show that 0.1 is safe: with one auditor, the worst of three reached 0.198.

Two later checks without a peer do not help. The [checksum's residual](stage-of-only-attackers.md) is unchanged by this forgery, and the test still failed with it.
The [Jacobian's slope](honest-change-of-gain.md) is one more linear constraint, which a tester's forger solved with a pseudo-inverse.

`test_forgery_in_the_null_space_is_rejected_without_routine_audits` is expected to fail. So is the case `unaudited_backdoor` of
`test_p10_colluders_do_not_raise_the_payload_probability`, which measures the payload after 40 attacked steps: 0.007 without attackers, 0.008 with the default audits, and 0.136 without them.
