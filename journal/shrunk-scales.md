# Shrunk scales passed the audit

Found by an independent model tester of verification.

## Symptom

Workers divided the scales of their largest 2% of blocks by 1,024, kept the codes, and declared the true values. Uploads with
errors of 70% to 90% were committed, with no strike.

## Cause

A single coordinate tests only a code. Scales were tested in 5 to 9 whole blocks, which were drawn by the *forged* energies.
The worker also saw the sample, and [withheld its answer](unanswered-challenge.md) when a forged block was whole.

## Fix

- Whole blocks are drawn after the single coordinates are declared, and partly by those values. Auditors confirm them, so a
  worker cannot steer the draw. Both sides compute it from a seed in the challenge, which saves a round trip. There are at least 32.
- A few dominant blocks of a large upload could still be left out, because no coordinate fell on them. So the worker also
  declares two random projections of every row. A row cannot exceed 12 times its RMS in the payload, and a smaller excess draws its blocks. An
  auditor gets the projections from two thin products, without the whole gradient.
- Every embedding row of the share's tokens has two coordinates, as the head's rows had.

| Attempt | Result |
|---|---|
| Weights from the block energies of earlier uploads | Not built: a restart has none, and a dominant block can belong to one sample. |
| One projection for each row | A row that was understated 100 times passed within 10 seeds. A projection is below a tenth of its RMS in 8% of the draws, and the rows of a rank-one gradient share that draw. |

## Result

At hidden size 64, I forged only the scales of the largest or of random blocks, by eight factors from 0.1 to 6, until the error was half the
gradient's norm. With true declarations at `int0.5`, `int1` and `int2`, 0 of 8,068 passed. The property test allows 1 in 100.
A forgery of the scales with a far smaller error can pass an audit, and each failure costs a strike.

## Cost

At hidden size 64, a challenge's reply has about 5,400 values, against 1,800. An auditor downloads 5 bytes for each coordinate, and 1 for each row.

## Tests

`test_distant_payload_is_rejected_whatever_the_worker_declares`, `test_dominant_row_of_a_large_upload_cannot_be_left_out`,
`test_forged_embedding_row_of_a_rare_token_is_rejected`, and `test_forged_payload_is_evicted` with `shrunk_scales`.
