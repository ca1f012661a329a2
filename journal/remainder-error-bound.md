# A neighbour set the error bound of an honest claim

Found by independent model testers of verification and of collusion.

## Symptom

Three workers sent opposite gradients of 4e6 on equal tokens, and the previous stage's honest workers got 20 strikes.

## Cause

The last claim of an upload was the total minus the other claims, so it held the rounding errors of all groups. The verifier
excused them by the ratio of the groups' output gradients, which it read from the neighbour's payloads without decoding
them. An outlier that a duplicate index overwrote raised the divisor, and changed no value.

## Fix

The bound is gone. An exact magnitude would not have repaired it: a large gradient on a token with a small Jacobian has the same effect.

The worker claims every group directly, so each claim depends only on operands that its auditor has too. If the claims do not add up
to the declared values, that is no strike. The total becomes one more claim, for the whole share, and its dispute measures the
rounding errors with perturbed weights.

`measure_magnitude` decodes any payload whose largest outlier may not be its largest value.

## Cost

A worker computes one more group's sampled blocks. The errors that an upload can hide grow by half a tolerance. A worker can
force one repetition of its whole share with claims that are each within the tolerance.

## Tests

`test_corrupt_operands_give_the_other_stage_no_strike`, `test_magnitude_ignores_fields_that_change_no_value`, and
`test_forged_payload_is_evicted` with `claims_true_groups`.
