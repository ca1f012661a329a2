# Bounding what passes the checksum

## Standardizing unequal shares

The norm of an upload's worst tensor as a multiple of the cohort's median, on `home` with shares of 1
to 12 (90th / 99th percentile). Degenerate shares are padded, constant or duplicated.

| Squared norm divided by | Ordinary | Degenerate |
|---|---|---|
| The share size | 3.7 / 7.6 | 15 / 311 |
| Its square | 3.1 / 7.3 | 23 / 619 |
| **The energy of the hand-off products** | 2.9 / 6.5 | 3.1 / 47 |

A fit of `a·n + b·n²` lies between the first two rows, and was not built. The hand-off products need
no fit, and also follow unusual data.

Two kinds of tensor stayed far out. Query and key gradients of ordinary samples reached 500 times the
median at step 10 of `tiny`, while they were under 5% of the whole gradient, so a tensor's reference
has a floor of 1.5% of the whole. Embedding gradients reached 170 times for rare tokens, and a limit
of 8 clipped about 1% of the simulator's honest steps, so the embedding's limit is 64.

The preconditioner has one weight for each codec block. An elementwise one needs another pass, and
would mostly weigh the codec's noise.

## Drift against the cohort

The test follows each worker's mean deviation from the cohort.

1. **Evict at every stage.** Not built: a downstream worker chooses the output gradients, so it can
   put a persistent direction into an honest worker's weight gradient.
2. **Evict at the last stage only**, which has no output gradient. Failed: with 12 colluding workers
   among 30 enrolled, the median was hostile and **8 honest workers were evicted** in 70 attempts.
3. **Scale the upload by 0.05, at every stage.** Kept. A framed worker loses nothing, and its gradient
   does contain the hostile direction. The bar is the cohort's upper third, so a hostile half does not
   suppress the honest half. In exchange, colluders above a third of the cohort mask each other.
   Honest scores peaked at 3.3 of the 8 needed, in 29,000 uploads.

The same test on the residual of the scale identities needs no peers and cannot be framed, so it
evicts. A drift of 30% of the gradient's norm went from 6 of 48 attackers evicted in 22 attempts
(16 stages) to 48 of 48 within 28 (4 stages).
