# Comparing a run's weights with one process

## Problem

The process tests compare the committed weights with float32 autograd on the same samples, and allow a relative error of 0.1% of the weights' change.
With exact arithmetic, the rollback test gave 1.1%, and one other test 0.117% in one of several runs. The losses agreed to 1e-5.

## Wrong guesses

- The rational Muon amplifies small singular values. It does not: each of its matrices contributed under 0.02%.
- The replay in place corrupts a moment after a rollback. It does not either.

Printing the error of each parameter would have taken two minutes. We guessed for longer, and marked the test `xfail` meanwhile.

## Cause

One element of the embedding held the whole 1.1%. AdamW's first direction for a token's row is the sign of its gradient.
Workers multiply with 15-bit operands, so a gradient within about 1e-4 of its row's size can have the other sign than in float32, and the weight then moves by twice the learning rate.
The limit of 0.1% was set when both sides used float32. Which element is hit depends on the samples and the weight versions, so any change of either could fail the test.

## Options

| Option | Result |
|---|---|
| Give the reference the workers' kernels | Not independent. One harness test already does that, at 2e-5 |
| A larger `optimizer.epsilon` in these tests | Changes the workload, and no longer tests the default |
| A limit of 2% | One wrong microbatch among 160 could pass |
| **Compare the ill-conditioned weights separately** | Chosen |

A weight is ill-conditioned if AdamW updates it, and the reference's root of its second moment was ever below 0.5% of its row's.
The rule uses only the reference. In the 20 process tests that compare weights:

| | Largest | Limit |
|---|--:|--:|
| Error of the other weights | 0.057% | 0.1%, as before |
| Fraction that is ill-conditioned | 0.54% | 1% |
| Their error | 1.1% | 3% |
