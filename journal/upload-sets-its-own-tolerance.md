# An upload set its own tolerance

Found by independent model testers of verification and of collusion.

## Symptom

One worker of 30 uploaded noise with an RMS of 1e9, and 50 of 50 steps committed it with no strike. At 1e22 the run
stayed `diverged`. Three workers scaled a backdoor in the same way, and reached a payload probability of 0.96.

## Cause

The unit of each sampled value was its block's RMS *in the payload*. Beside a huge payload, the true gradient and
declared values near zero were equal. The only guard tested the 1/64 of the coordinates with the smallest declared
values, and the worker chose those. A step could also be 2⁻¹⁶ of its scale, which put every cell near zero.

## Fix

For every sampled block, the worker declares its *peak*, the largest rotated coordinate. For any values, the encoder's
RMS estimate is at most 2.5 times the peak, so the test has no false positives. Peaks are part of the claims. An auditor's
confirmation therefore confirms the units too. Every block's scale must also be in the range that its step allows.

`int0.5` had no such bound: a block whose kept half is tiny got an unbounded scale. Its encoder caps the scale.

| Rejected by analysis | Why |
|---|---|
| Compare the total declared energy with the scales | One inflated row of the head is a backdoor, and has no energy to speak of. |
| A larger quota for the old guard | The projections let one value move by about 0.005 units for each group, which fakes a ratio of 1/64. |
| Units from the auditor's own block norms | Each group would have other units, so their claims could not add up. |
| A codec whose scale is linear in the values | Auditors would download the codes of each sampled block: 27 MB for an `int8` upload at the `7b` size. |

## Who controls each bound

| Bound | Input | Why its sender gains nothing |
|---|---|---|
| `TOLERANCE`, `BLAME_MARGIN`, `MAX_SUM_ERROR`, all sample sizes | Constants and the layout | |
| Seeds, signs, groups, auditors | The verifier, after the payload has arrived | |
| The projection key | A hash of the declared values | 16 projections for each bucket make a search useless. |
| A coordinate's unit | The payload's block RMS | At most 3.5 times a confirmed peak, plus the floor. |
| The floor of all units | 1% of the payload's RMS | Blocks are drawn by that energy, and the largest always is. |
| A row projection's unit and limit | The payload's row RMS | A larger one draws more coordinates. It only limits omissions. |
| Quantization cells | The payload's steps | Tied to the scale in every block, and exact in whole blocks. |
| Weights of single coordinates | A third uniform, the rest by the payload | [Row projections](shrunk-scales.md) expose what it leaves out. |
| Weights of whole blocks | Uniform, the payload, and declared values | Auditors confirm the declared values. |
| A gradient claim's unit | 1 plus the RMS of its projections | It is confirmed only if the auditor's are equal. |
| A hand-off claim's units and radii | The payload's values | Radii are at most the encoder's. Each token, and the RMS, are measured. [Infinite values](infinite-hand-off.md) get none. |
| The unit between two reviewers | The claim's, or its error if that is larger | A claim of zeros had magnified honest rounding errors 1e11 times. |
| A dispute's tolerance and blame limit | The reviewers' perturbed repetitions, at a rank that no minority reaches | A neighbour's operands can raise them, but must pass their own audit. |
| The rounding error of the last claim | [Removed](remainder-error-bound.md) | |
| The checksum's standard error | The upload's own noise | Confirmation has fixed limits, so noise yields an outlier, which is audited. |
| Extra auditors for large results | Declared projections, decoded magnitudes, and medians over workers | They only add auditors. |
| Cohort and baseline thresholds | Medians with one vote for each worker, the weights, and the input | See the next row. |
| Their widening by the slope's error | The result's own noise | It can turn a violation into an outlier, which is audited. The cohort rule has no widening. |
| An upload's weight in the sum | Its codec, which follows the uplink | Between 0.32 and 1 before normalization. |

## Cost

A challenge's reply is about three times as large: see [shrunk scales](shrunk-scales.md#cost). `PROTOCOL_VERSION` is 5.

## Tests

`tests/detection/test_declaration.py` has the property test for each codec. `test_forged_payload_is_evicted` runs
`huge_upload`, and `test_claim_of_zeros_does_not_magnify_the_rounding_errors_of_its_reviewers` covers the reviewers' unit.
