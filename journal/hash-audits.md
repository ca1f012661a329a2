# Hash audits

## Problem

Release 0.5.0 compared floats within a tolerance of 2e-4. That had three costs.

- Errors below it were committed: 3,154 altered results in one run of the attack matrix.
- To compare every value, each of four auditors downloaded the results and the upload. `home` stood for 47 s a step.
- A neighbour could send operands on which honest workers disagree. Perturbed weights, confirmed operands across stages, secret
  samples of uploads and declared values all existed to tell that from a forgery.

With [exact arithmetic](exact-arithmetic.md), honest workers agree on any operands. So a digest replaces all of these.

## Options

Step times of the 7B run in a queue model, before any code was written:

| Design | Step, s | Sent by a verifier, GB |
|---|--:|--:|
| Four auditors that download the results | 26.5 | 16.3 |
| Four auditors that return digests | 13.3 | 8.5 |
| Two | 12.3 | 6.2 |
| One | 12.0 | 5.0 |
| None | 10.8 | 3.9 |
| Four, and each sends a stripe of the upload | 14.2 | 8.5 |
| Four, with 6.5-bit operands and 3.2-bit results | 10.3 | 6.5 |

Four auditors cost 11% more time than one. They lower the calculated risk with 10 colluders of 30 from 43% to 2.2%, and rule it out
for up to four. Stripes lose, because the upload then waits for the audit. The measured step is in [its own entry](step-time-with-hash-audits.md).

## Decisions

- **The digest of the upload comes first, and the draw second.** Auditors that knew of their draw earlier could tell a colluder when it is safe
  to forge. The audit then overlaps the upload's transfer. The price is that the audit cannot overlap the flow.
- **Every drawn auditor must answer or miss its deadline.** If the first four answers counted, colluders would answer first.
- **A dispute needs a quorum and a lead of two.** The lead costs nothing with one liar, and lets a rival quorum show in a stage with too many attackers.
- **A result that is not finite is an empty payload with its own digest.** It is voted on like any other. That ended the known issue in which a
  sole contributor could stall the run as `diverged`.
- **A wrong upload is redone by a peer, and a wrong hand-off drops all of its worker's microbatches.** One dispute thus settles all claims of a worker.

## Wrong guesses

- *"With exact results, a quorum is all that is needed."* Old tests with a hostile majority then struck and evicted the one honest worker.
  The statistics still have to say who may blame: see `detection/violators.py`. Clearing the violators at each commit was wrong too, and so was
  counting only workers with a share, because their allies only audited.
- *"The checksum covers unaudited uploads."* It reads no gain of a norm. A model review committed 24 uploads with gains times 1e6 at
  `audit_fraction = 0`, and stalled a run with one NaN. Release 0.5.0 had caught both as a side effect of its samples. The block scales of every upload are now checked.
- *"A discarded upload needs no audit."* Its hand-offs then had none either, so an attacker whose microbatches were dropped got no strike.
- *"Digests are too small to matter."* Their size entered the deadline, but not the draw. Three workers that faked an uplink of 100 bytes a second
  made a step take 1.65 s in place of 0.24 s, with no failure.
- The loop that asks for further reviews did not end while one auditor withheld its answers. Each worker is now asked once for each claim.
- The known-loss input relied on values that 8-bit hand-offs carry exactly. With 6 bits and dither, honest answers were wrong. It now has only as many
  non-zero values as the codec stores as outliers.

## Size

`verifier/` and `detection/` had 11,787 lines in 0.5.0, and about 9,200 after this change and the [worker states](worker-states.md).
