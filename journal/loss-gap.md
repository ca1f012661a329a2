# The gap to dense Muon

The loss should be within 2% of dense, synchronous Muon. The first changes took it from 5.0% to 2.9% on a small model.
With `int6` hand-offs and [two more changes](#a-second-attempt), it was 3.1% on new seeds.
[A third attempt](#a-third-attempt) reached **1.6 and 2.0% at the width of `home`, and 2.4 and 2.5% on the small model**, for a step that is 2 s longer.
Nothing here ran with the 32 layers of `home`, where one run takes several core-hours, or at 7B. The first attempt chose its settings on the reported validation set.

## Each gain, with the production code

`convergence.py` in the shape of [the manual](../docs/training.md#validation-loss). `v` is the uploads' noise variance relative to the samples', after
weighting. The mixes of codecs were set by hand, from queue models. Rows with trellis codes or the new Muon use a draft of the [rational function](rational-muon.md) with other constants, and the two others the polynomials.

| Run | `v` | Seed 0 | Seed 1 | Change |
|---|--:|--:|--:|--:|
| Before | 0.52 | 1.2834 | 1.2911 | |
| [Trellis codes](upload-precision.md#trellis-codes), with a budget of `int1.5` | 0.23 | 1.2710 | 1.2835 | −0.8% |
| And a rate of 0.01 with a linear decay, for 0.005 with a cosine | 0.23 | 1.2706 | 1.2696 | −0.6% |
| And equal norms for all neurons, and 0.4 of the rate for output projections | 0.23 | 1.2475 | 1.2542 | −1.5% |
| **And a budget of `int1.25`: the default** | 0.29 | 1.2585 | 1.2514 | +0.3% |
| Dense, before | 0 | 1.2244 | 1.2279 | |
| **Dense, with the new Muon, a linear decay and 0.005** | 0 | 1.2205 | 1.2174 | −0.6% |
| The same at 0.01 | 0 | 1.2290 | 1.2213 | +0.5% |

The schedule is in the `home` preset, as that of `7b` is in its own, because the best rate depends on the model and the depth.

## The budget of an upload

In the proxy below, 1.4 times the steps lower the loss by 1.4%, and `v = 0.6` costs about as much as a batch of 1 / 1.6 the size (3.1 and 2.5%).
So we estimate that the steps to a given loss grow as `(1 + v) ** 1.2`. Times are a quarter of an attempt of the production nodes in virtual time,
on two seeds, with operands of 6.3 bits and results of 3.9. `v` is from a queue model.

| Budget; `MAX_UPLINK_RATIO` | Step, s | `v` | Projected product |
|---|--:|--:|--:|
| `int1`; 3, timed with the earlier rates | 10.0, 9.8 | 0.43 | 15.2 |
| **`int1.25`; 2** | 10.35, 10.4 | 0.30 | 14.2 |
| `int1.5`; 1.7 | 11.7, 11.9 | 0.22 | 15.0 |

The queue model gave 10.2 s for the last row, and so preferred it wrongly. The uploads of the second row, counted in one run, give `v = 0.27`.

## Ranking in a proxy

Plain PyTorch in bfloat16: 4 layers, hidden size 128, 128 microbatches, 1,000 steps, five Newton-Schulz iterations, and Gaussian noise of each block's variance.
One paired run each unless two are shown. **Differences under 0.5% are unresolved.** Dense gave 1.234, `v = 0.6` +3.1%, depth 4 +1.5%, and both +4.5%.

| At depth 4 and `v = 0.6` | Loss |
|---|--:|
| `v = 0.3`; 0.22 | −0.9; −1.5% |
| Uploads whitened on both sides, to the power 0.25; 0.4 | −0.9; −0.8% |
| Only the diagonals; only 8 directions | −0.2; −0.5% |
| Twice the rate, with a linear decay | −0.8% |
| From that: output projections at 0.4; weight decay 0.1; smaller initial weights | −0.8; −0.2; +1.4% |
| Equal norms for all neurons, with a moving average | −0.7% |
| Muon's result times the input covariance to the power −0.25; +0.15 | +2.1; +1.4% |
| Prediction mostly by the mean of recent updates | +0.4% |
| A second, fast momentum in place of the newest gradient | +0.8% |
| Initial embedding 25 and matrices 2.5 times larger | +1.4% |
| Head and gains at 0.3 of the rate; gains at 4 times | +0.9; +0.1% |

| At depth 4 and `v = 0.22`, with a linear decay and a rate that ignores the depth | Loss |
|---|--:|
| Output projections at 0.4; at 0.3 with 16 layers of size 64 and equal norms | −0.5; +0.2% |
| From that: equal norms with a moving average | −0.3, −0.4% |
| The same without state, as built; before the orthogonalization | −0.6, −0.2; −0.4, −0.1% |
| From both changes: `v = 0`; 0.1; 0.44 | −1.2; −0.2; +0.6% |
| Depth 1; 3; a ramp of 500 steps | −0.7; −0.5; −0.2% |
| An exact replica (−2.2% at step 300) | −0.1% |
| Prediction also along the raw gradient, which the sharp directions dominate | +0.5% |
| A faster decay of the momentum's large singular values | +0.6% |
| Five other choices of momentum, newest gradient and prediction | −0.2 to +0.5% |
| Queries and keys at 0.4; 2.5 times the rate | +1.2; +0.5% |
| A cosine decay to 0 | +0.7, +0.9% |

- No correction of the delay beat the existing one.
- After the first quarter of a run, the sum of 8 uploads has 1.01 to 1.2 times the sum of their energies. An upload is almost all sample noise,
  so coding it against a shared prediction cannot gain much, and was not built.
- Whitening was not built. Its full matrices are as large as the weights, and the cheap forms gain less than a quarter of a bit does.

## Not tried

Five workers compute each share, and one uploads it. If groups of five summed the same 40 microbatches, and each uploaded a fifth of the sum, the same bytes
would carry about 3 bits a value. But colluders would know their group before they claim, so it needs another draw of auditors.

## A second attempt

The hand-offs had meanwhile become `int6`. All production runs below have the model of the manual. No GPU was available, and a `home` step takes 10 core-seconds, so `home` is still unmeasured.

### The causes, each alone

On the first 4,096 held-out sequences, before the changes below. Dense gives 1.2203 on seed 0 with the final Muon, and 1.219 on seeds 0 and 1 with its draft.

| Cause | Loss, by seed | Over dense |
|---|---|--:|
| Uploads, `v = 0.29` | 1.2464, 1.2470 | 2.3% |
| Four steps in flight | 1.2288, 1.2319 | 0.9% |
| `int6` hand-offs at 7 boundaries; `home` has 15 | 1.2267 | 0.5% |
| The half-bit delta, in the proxy at depth 4 | | 0.7 to 1.1% |

The parts add up to more than the whole.

### A faster proxy

A throwaway C++ forward and backward pass in bfloat16, whose gradient was within 1% of autograd's, with the production Muon in PyTorch and Gaussian noise for uploads.
At hidden size 64 and 4 layers a run takes 30 s, where the first proxy took 170 s at size 128. So most rows have three or four seeds. **Differences under 0.3% are unresolved.**
Its gap is larger than that of the production code: 3.9% with the best rate for each side.

It found two gains: a [leading component](leading-components.md) in uploads, 0.6%, and a [fairer selection](replica-delta.md#the-output-projections-were-rarely-selected) in the delta, 0.6%.

| Also tried, at depth 4 with noise and the half-bit delta | Seeds | Loss |
|---|--:|--:|
| Correcting the stale gradient by a Kronecker estimate of the Hessian, times the weights' distance from the replica | 4 | −0.3% |
| That at half the strength and before the fairer selection; with a diagonal estimate; for AdamW's parameters only | 2 | −0.1; +0.8; −0.1% |
| Muon's `SHIFT` times 4, which shrinks the directions below the codec's noise | 2 | +0.4% |
| Half the prediction; 1.4 times it; full prediction only in four leading directions | 2 or 3 | −0.1; +0.1; −0.3% |
| 0.3 of the rate in each matrix's leading direction | 3 | +0.2% |
| `gradient_fraction` of 0.1; 0.25; falling to 0.03 | 3 or 4 | +0.3; +0.4; +0.1% |
| Momentum 0.985; rising from 0.93 to 0.99 | 3 or 4 | +0.4; +0.1% |
| Weight decay 0.1; a plateau for 30% of the steps; a convex decay to 0 | 3 or 4 | +0.1; 0.0; +0.5% |
| Output projections at 0.25; 0.6 of the rate | 4 | +0.4; +0.3% |
| Larger initial weights; larger rates for AdamW's parameters | 4 | +0.8; +1.1% |

The Kronecker correction was not built. It needs four more full products for each matrix and two stored covariances, which would about double the verifier's step.
None of the changes that were kept applies to the dense reference.

### With the production code

On seeds 2 and 3, and on held-out sequences 8,192 to 16,383. Neither was used for any choice before these runs.

| Run | Seed 2 | Seed 3 | Over dense |
|---|--:|--:|--:|
| Dense | 1.2207 | 1.2170 | |
| Before, with `int6` hand-offs | 1.2576 | 1.2655 | 3.5% |
| With leading components | 1.2555 | 1.2571 | 3.1% |
| **And the fairer selection: the default** | 1.2590 | 1.2541 | 3.1% |

Seeds 0 and 1 of the default gave 1.2551 and 1.2559, and seed 0 with `float32` hand-offs 1.2520.
**The proxy promised 1.2%, and the production code shows 0.4%**, which two seeds barely resolve. The selection's gain does not show at all. It stays, because it costs nothing.

One pair of runs had the width, vocabulary and batch of `home`, but 8 layers in 4 stages, and `v = 0.21`. It gave 1.1720 against 1.1309, which is **3.6%**.
Both had the small model's rates, untuned. I had expected a smaller gap than the small model's, as on release 0.4.0. So `home` probably misses the target by more.

### The budget, again

Auditors now [send parts of the uploads](shared-uploads.md). Times are from `benchmarks.goodput.virtual` on link seed 0, with shares of at most 2.5 times the median in the first row and 2 in the others.
The first row has no leading components, which add 3% to its uploads.

| Budget; `MAX_UPLINK_RATIO` | Step, s | `v` | Gap, interpolated | Time to the reference's loss, projected |
|---|--:|--:|--:|--:|
| **`int1.25`; 2** | 10.06 | 0.284 | 3.05% | 1 |
| `int1.5`; 1.7 | 10.83 | 0.224 | 2.7% | 0.98 to 1.00 |
| `int2`; 1.3 | 11.63 | 0.138 | 2.15% | 0.93 to 0.98 |

The gaps are interpolated between the mix (`v = 0.29`, 3.1%) and `int2` alone (`v = 0.096`, 1.9%). `int1.5` alone (`v = 0.2`) gave 1.9 and 3.4% on the two seeds, which shows how much single runs differ.
The projection takes 19 to 24% more steps for each 1% of loss, from the first proxy. An error of 0.3% in a gap thus moves it by 7%, and **the three budgets tie**.
None meets both targets, so the default stays the one that meets the step time.

Giving all workers similar bits lowers `v` for the same bytes, but slow uplinks then wait for their auditors. The queue model showed no gain at equal time,
and virtual time gave 12.8 s for `v = 0.16`.

## A third attempt

Goodput counts only within 2%, so the loss now came before the step time. Three things changed.

| Change | Gain by itself | Measured with | Price |
|---|--:|---|---|
| Uploads of [2.25 bits](pooled-uplinks.md): `v` from 0.28 to 0.11 | 0.7% | The proxy at hidden size 64, six seeds | 1.8 s a step |
| [Whole deltas during the ramp](replica-delta.md#whole-deltas-during-the-ramp) | 0.5% | The same | Nothing after the ramp |
| A rate of 0.006 for 0.01 in the `home` preset | 0.5 and 0.9% | The proxy at hidden size 256, one seed, two sets of codecs | Nothing |

### The rate had been tuned on the wrong model

The preset's rate came from hidden size 128. The proxy at the width and batch of `home`, with 4 layers and exact hand-offs, takes 15 core-minutes a run.
The rates are those of the run file, which depth 4 halves.

| Run | Rate | Seed 0 | Seed 1 |
|---|--:|--:|--:|
| Dense | 0.003 | 1.1521 | |
| | 0.004 | | 1.1434 |
| | 0.005 | 1.1471 | |
| `v = 0.138`, half a bit | 0.01 | 1.1768 | |
| | 0.006 | 1.1667 | 1.1694 |
| `v = 0.08`, one bit | 0.01 | 1.1725 | |
| | 0.006 | 1.1671 | |
| `v = 0.09`, half a bit; in the ramp, `v = 0.03` and one bit | 0.006 | 1.1650 | 1.1610 |
| | 0.0042 | 1.1652 | 1.1633 |
| The same with `v = 0.2` | 0.006 | | 1.1643 |

### The time to the reference's loss

Losses are from the proxy at hidden size 64, as means of six seeds with a standard error of 0.15%. Steps are from virtual time, and the second one is interpolated.
The projection again takes 19 to 24% more steps for each 1% of loss.

| Option | `v` | Step, s | Loss | Gap at the width of `home` | Time, projected |
|---|--:|--:|--:|--:|--:|
| **2.25 bits: the default** | 0.107 | 11.9 | 1.3309 | 1.8%, measured | 1 |
| 1.75 bits | 0.19 | 10.8 | +0.47% | 2.3%, projected | 0.98 to 1.00 |
| The earlier `int1.25` | 0.28 | 10.1 | +0.74% | 2.5%, projected | 0.97 to 1.00 |
| 2.25 bits and five steps in flight | 0.107 | 11.4 | +0.91% | 2.7%, projected | 1.12 to 1.17 |

The three budgets tie again, and only the largest is under 2%. **No option meets both 2% and 10 s.**
More bits buy little margin: by the first rows' slope, halving `v` again gains 0.25%, and the queue model prices it at 2 s.

### With the production code

[The manual](../docs/training.md#validation-loss) has the runs, on seeds 4 and 5. At the width of `home` the gaps are 1.62 and 2.01%, where the proxy had 1.55% without the hand-offs' noise.
The aim was a margin, and there is none. `home` has four times the layers and twice the boundaries, so it may miss the target.

- The eight uploads are a mix that was set by hand to the `v` of virtual time, 0.11. In a cluster, slow stages have more noise and fast ones less.
- The small model's 2.4 and 2.5% are worse than the 1.9% of `int2` alone in the second attempt, on other seeds. I had expected about 1.5%, so two seeds probably resolve no better than 0.4%.
- The small model at a rate of 0.006 gave 1.2404 and 1.2483, which is 2.2 and 2.6%.
- Dense Muon at the width of `home` gave 1.1419 on seed 4 at a rate of 0.0075, and 1.1390 at 0.0037, against 1.1282 at 0.005.
  The proxy's optimum was flatter. Those two runs used 4 and 8 processes in place of 2, which should not matter, and was not checked.
- AdamW has one rate at the width of `home`. On the small model, 0.0015 and 0.003 gave 1.2830 and 1.2802.

### The test of 200 steps still fails

`test_validation_loss.py` stops at a fifth of the schedule, with 16 microbatches, one rate for both runs, and fixed uploads of `v = 0.25`. Its gap is 8.9%.

| Change from its dense run, which ends at 2.006 | Loss |
|---|--:|
| Its uploads | +3.8% |
| The ramp to depth 4, which also lowers the rate | +3.6% |
| For comparison: depth 1 at the ramp's mean rate; the ramp at 1.4 times the rate | +3.2; −0.7% |
| `int6` hand-offs | +0.4% |
| The ramp and its deltas | +3.7% |
| The defaults, with the uploads of `home` | +7.8% |

Its own uploads exceed the limit, so no default can pass it. It stays as it is, because short runs do miss the target.

### Not built

The noise falls fourfold with each bit, so half as many uploads of twice the size would remove most of it for the same bytes. The floor on participation fixes the number of shares.
But one group of auditors could repeat two shares and upload their sum. Uploads would then follow the audits and no longer overlap them, and the votes would need a new design.
