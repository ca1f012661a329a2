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
| Compare the ill-conditioned weights separately, at 3% | Release 0.6.0. It passed ten times the right `optimizer.epsilon` |
| Apply the committed gradients in the reference | It forgives any error in a row that is a small part of the gradient's norm |
| **Copy only the rounding errors into the reference's gradient** | Chosen |

Each verifier stores the gradient that it passes to its optimizer. It must be within 0.1% of autograd's, in each step and stage.
The reference then moves each value of its own gradient toward the stored one, by at most 0.2% of the RMS of its row.
A larger difference stays, and reaches the weights as before. **All** weights must then agree to 0.03% of their change.

## The failure in CI

A model reviewer noted that the 3% followed a failure of `test_flag_on_the_last_backward_hand_off_drops_the_microbatch_at_every_stage`, whose output is lost.
That test's samples and weight versions depend on timing. We repeated its 10 steps in one process with the workers' kernels, random drops and random staleness.
Without any bug, 9 of 100 runs exceeded 0.1% with Muon, and 2 of 100 with AdamW. In each, one value of the embedding held at least 97% of the squared error.
So the test was wrong, at a rate that explains the failure.

| Error of the weights, with Muon | Runs | 0.5.0: limit 1e-3 | 0.6.0: limits 1e-3 and 3e-2 | Now: limit 3e-4 |
|---|--:|---|---|---|
| No bug | 100 | Up to 9.1e-3: 9 fail | Up to 4.9e-4 and 9.1e-3 | Up to 2.9e-5 |
| Ten times `optimizer.epsilon` | 3 | 2 fail | None fails | 9.0e-4 or more |
| Embedding gradients below 0.4% of their row's RMS become 0 | 3 | All fail | 1 fails | 1.4e-3 or more |
| A learning rate that is 0.06% too high | 3 | None fails | None fails | 6.0e-4 or more |

In the 19 process tests, the largest errors were 4.1e-4 for a gradient and 3.9e-5 for the weights.
`test_planted_bug_is_caught` in `tests/promises/test_equivalence.py` plants the first two kinds of bug in real processes.
