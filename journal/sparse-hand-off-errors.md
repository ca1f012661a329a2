# One wrong value of a hand-off passed its audit

Found by an independent model attacker, and published as a limit of 0.4.0.

## Symptom and cause

One channel of a token, moved by a third of the token's RMS, passed 9 audits in 10. An auditor returned one channel in 256 and
one projection of each token. The projection's radius covers the rounding of all channels, so by calculation a value could move by
over twice the RMS at hidden size 4,096.

## Fix

The auditor downloads the payloads, and compares every value with its quantization cell. It returns the largest relative error as one
more measurement, which the claim says is zero, so disputes need no change. The unit comes from the auditor's own values. The
tolerance is 8 times that of sampled values, because the largest of millions of rounding errors is far above a sample's.

| Rejected by analysis | Why |
|---|---|
| More projections of each token | At hidden size 4,096, this error is smaller than the token's quantization noise. |
| One projection for each block | That is the case of hidden size 64, which passed. |
| The auditor rounds with the peer's scales | Values near a boundary still differ, which leaves a third of the radius. |
| A hash of each block's levels | It costs only 9% more bytes, but needs a search over the values near a boundary, and gives no error size for a dispute. |

## Cost

An audit's download doubles. An auditor can answer for the hand-offs without computing them, as a colluder always could. It
cannot do so for the weight gradient.

## What remains

Uploads got [the same comparison](one-forged-block.md) later.

No tolerance can be zero, because honest devices round differently. An error below it is indistinguishable from such a device.

## Tests

`test_one_wrong_value_of_a_hand_off_is_never_committed` and `test_every_value_of_a_wide_hand_off_is_compared`.
