# One forged block of an upload passed its audit

Found by the model that wrote [the sample of an upload](shrunk-scales.md).

## Symptom and cause

A negated block of ordinary size passed 9 audits in 10, and more in a larger stage. An upload is a sum over a share, and each
auditor repeated only a group of six microbatches. Nobody but the worker had the sum, so only declared values could be
tested, and an uplink can afford about one for 16 blocks.

## Fix

An audited share is one group. Its auditors download the payload, compute the whole weight gradient, and compare every code,
scale and step with it. They return the largest error, in units of their own gradient's blocks, as one more measurement. The claim says that it
is zero, so disputes need no change. The tolerance is 8 times that of sampled values, as for [hand-offs](sparse-hand-off-errors.md).

The challenge stays. Its declared values are exact, which an auditor cannot read from a quantized payload, and they bind a prefix.
A share that `audit_fraction` leaves out still has small groups, so that a flag costs only one of them.

The change also ended four faults that independent model testers had suspected:

- The audit of an undeclared share of over 32 microbatches carried no results, to fit a frame, and yet confirmed them.
- Its operands could still exceed a frame of 2 GiB, as could those of a takeover. An audit above 16 MiB travels in parts, two at a
  time, and a takeover in tasks of 32 microbatches.
- A colluding auditor of an undeclared share could select the whole blocks of the second repetition. A whole payload needs none.
- A doubled scale of a weak block, or of one that spans two rows, was rarely sampled.

| Rejected by analysis | Why |
|---|---|
| Secret projections of the decoded payload, against the groups' gradients | At one bit, a forged block is far below the codec's noise in any projection. |
| The same, against the auditors' own encoding | Honest devices flip codes near a boundary, and a few hundred such flips hide a block. It also needs the whole sum. |
| A declared coordinate for every block | It adds a quarter to the upload, and finds half of the random forgeries, and few of the small ones. |
| Audits of whole shares besides those of the groups | The same computation buys twice the auditors if all repeat the whole share. |
| Encode, and examine only the blocks whose bytes differ | The forger would control the duration of honest audits, and so could make them late. |

## What failed first

An independent model tester of this change found two faults in it.

- The upload's error was part of the one claim on the weight gradient. In a dispute, the least certain block of a pretrained model thus set
  the tolerance of all blocks. The sampled values keep a claim of their own.
- A whole share could exceed the memory of its auditor, which stalled a stage of two. Drawing only auditors with enough memory did not help there.
  An auditor computes a share in slices, of at most 256 MiB and within its share limit. A dispute sends them three times, to save two gradients.

The download by which a worker counts as fast enough also omitted the upload.

On SmolLM2-135M with different kernels, 48 honest uploads had errors of up to 1.4e-4 and started no dispute. Their sampled values had up to 1.6e-4.

## Cost

The comparison takes 7 to 10 ns for each parameter on one core, of which the rotation takes 3 and runs on the device.
An auditor needs device memory for a whole gradient, and downloads the upload. The worker saves the gradients of its groups.
A dispute repeats a whole share. [Colluding auditors](colluding-auditors.md) has the goodput.

## What remains

A block may be wrong by 0.16% of its size. In a dispute, that limit follows the least certain block: the tester measured a sensitivity
of up to 50 times the tolerance at the last stage of SmolLM2-135M. A limit for each block would need three gradients in an auditor's memory at once.

## Tests

`test_one_forged_block_of_a_large_upload_is_rejected`, `test_accepted_payload_is_close_to_the_honest_one_in_every_block`,
`test_only_an_uncertain_gradient_excuses_errors_in_all_blocks`, `test_audit_above_the_memory_limit_is_computed_in_slices`,
`test_one_forged_block_is_never_committed`, `test_one_wrong_value_of_a_large_share_is_never_committed` and
`test_audits_above_the_size_limit_arrive_in_parts`.
