# Stale and noisy gradients

## Problem

With four steps in flight, a gradient is applied three steps late, and it is a sum of uploads of 0.5 to
2 bits a value. The validation loss should stay within 2% of synchronous dense training, both with
AdamW and with the run's own optimizer. The defaults meet the first bound and miss the second.
[Training](../docs/training.md#validation-loss) has the results for `home` and the command.

## Method

`benchmarks/training/convergence.py`, with hidden size 128, 8 layers, 128 microbatches of 32 bytes and 1,000
steps. To save time, the workers' matrix products were patched to bfloat16. Final losses are on 4,096
held-out sequences, and those at a named step on 256. Each figure is one run, and tuning used the
reported set.

The mixes give the percentage of microbatches in `int0.5`, `int1` and `int2` uploads: the first mix is
40/37/23, and the second 22/47/31. Dense Muon ends at 1.218, and dense AdamW at 1.274.

## Where the loss goes

Muon with Nesterov momentum 0.95 and a learning rate of 0.004:

| Depth | Ramp | Uploads | Replica | Loss |
|--:|--:|---|---|--:|
| 1 | | exact | exact | 1.231 |
| 1 | | exact | `int1` | 1.226 |
| 1 | | first mix | `int1` | 1.275 |
| 4 | 100 | exact | exact | 1.283 |
| 4 | 300 / 100 / 0 | first mix | `int1` | 1.289 / 1.325 / 1.343 |
| 4 | 100 | first mix | `int1`, half the prediction / none | 1.337 / 1.391 |

The replica costs nothing. Upload noise costs 4%, and staleness with a ramp of 100 another 4%: the loss
then stays above 2.2 until step 150. A long ramp avoids that, but its steps are slow.

## Remedies for staleness

One change at a time, at depth 4 with a ramp of 100. The loss at step 300 is 1.722 without a change, and
1.484 at depth 1.

| Change | Loss | Kept |
|---|--:|---|
| Muon follows 0 / 0.15 / 0.3 of the newest gradient, not 0.05 | 1.832 / 1.652 / 1.682 | 0.15 |
| AdamW's parameters follow 0.2 of the newest gradient | 1.671 | 0.15 |
| `beta1` 0.95, not 0.9 | 1.676 | Yes |
| Momentum 0.98 | 1.709 | 0.97 |
| Warm-up of 10 / 150 steps, not 50 | 1.654 / 1.866 | 20 |
| Prediction by 4 / 4.5 / 6 / 9 updates, not 3 | 1.688 / 1.721 / 1.735 / 1.807 | No |
| Clipping at 0.2; `beta2` 0.99 | 1.689; 1.708 | No |
| Damping the largest singular directions, four strengths | 1.733 to 1.815 | No |
| Initial embedding 15 times larger; also matrices 3 times larger | 1.641; 1.597 | No |

The guess that a few sharp directions oscillate and can be damped was wrong in practice: damping also
slowed depth 1, to 1.651. Larger initial weights change the hand-offs that the detector was calibrated
on, and with the kept changes their gain at step 400 was only 1.2%.

The kept changes, a ramp of 200 and a final rate of 2% give 1.286 with the first mix. Doubling the rate
and dividing it by the square root of the depth gives 1.275. Dividing by the depth gives 1.292.

From those defaults, with the second mix (1.270):

| Change | Loss |
|---|--:|
| Depth 1 (rate 0.005) / 2 (0.006) / 3 / 5 / 6 | 1.252 / 1.266 / 1.260 / 1.283 / 1.300 |
| Rate 0.012; linear decay; momentum 0.985; weight decay 0.1 | 1.268; 1.273; 1.267; 1.270 |
| AdamW's parameters at 0.4 / 2.5 times the rate | 1.280 / 1.268 |

## Each gain by itself

| Step | AdamW | Muon |
|---|--:|--:|
| Depth 1, first mix, the coefficients of 0.3.0 (Muon: rate 0.004, warm-up 50) | 1.312 | 1.275 |
| Tuned coefficients and schedule | 1.293 | 1.269 |
| Depth 4 with prediction and a ramp of 300 only | 1.471 | 1.289 |
| Depth 4 with every remedy (AdamW: ramp 400, second mix) | 1.323 | 1.275 |

With every remedy, AdamW gives 1.306 at depth 3. With `int0.5` uploads it gives 1.308 at depth 2 and
1.324 at depth 4. It hardly notices upload noise, but misses its own reference at every depth above 1.

## Upload noise

The codec's noise is white within a block. The likely reason why Muon suffers more is that its gain
comes from the weak directions of the gradient, which that noise covers.

| Uploads, at depth 4 | `int0.5` | First mix | Second mix | `int1` or finer | `int2` | `int4` | Exact |
|---|--:|--:|--:|--:|--:|--:|--:|
| Loss | 1.297 | 1.275 | 1.270 | 1.258 | 1.248 | 1.241 | 1.238 |

- **Quarter-bit uploads** (`18aab39`) gave 1.344 where `int0.5` gave 1.303 and the first mix 1.286. They
  were removed.
- **Noise shaping** failed. Workers multiplied each matrix by a power of the inverse covariance of its
  inputs, estimated from earlier sums, and the verifier inverted that. Whitening the top 1/16 of the
  directions raised the loss at step 400 from 1.412 to 1.451. Higher ranks were also worse at step 200,
  and whitening both sides gave 2.41. Half the exponent gained about 0.5% (1.252 against 1.258), which
  is too little for a change of the protocol and of the upload checks.
- **Error feedback** was not tried. An upload would then hold the residuals of all earlier ones, and no peer
  could repeat it.

## Weighting uploads by their precision

A third of the microbatches travel as `int0.5`, and cause 70% of the noise. The verifier weights each upload
by `1 / (c + noise variance)`, with `c = 1` for the variance of the samples themselves. These runs use float32
products, 4 stages, half-bit deltas and the mix 34/41/25. Dense Muon ends at 1.222 with seed 0.

| Seed | 0 | 1 | 2 | 3 |
|---|--:|--:|--:|--:|
| Equal weights | 1.297 | 1.314 | 1.310 | 1.314 |
| `c = 1` | 1.286 | 1.295 | 1.302 | 1.300 |

That gains 1.0% at no cost in time. It was first left out, because it gives the fastest links 1.5 times the
influence, and was adopted when the backdoor measurements were repeated with it.

Nothing else closed the remaining 5%. One change each, with seed 0:

| Change | Compressed, depth 4 | Dense |
|---|--:|--:|
| None | 1.286 | 1.222 |
| `c` of 0.4; 2 | 1.301; 1.296 | |
| Depth 3 | 1.282 | |
| Each momentum divided by the root of its second moment, before Muon | 1.295 | 1.216 |
| Rate 0.009; 0.012 with weight decay 0.1 | 1.285; 1.288 | |
| Rate 0.003; 0.008 | | 1.225; 1.224 |
| Nesterov momentum 0.95, `beta1` 0.9 | | 1.233 |
| Exact hand-offs and replicas | 1.293 | |

The last row cannot be a real loss, so single runs differ by about 0.5%. Two guesses were wrong. A small `c`
should have suited Muon, whose weak directions hold mostly codec noise. Dividing by the second moment should
have made that noise equal across rows.

## On `home`

1,000 steps, 256 held-out sequences, one run each.

| Change | Before | After |
|---|--:|--:|
| Tuned coefficients and schedule for dense AdamW; the vocabulary also grew from 256 to 2,000 | 1.248 | 1.171 |
| Muon in place of AdamW, dense | 1.171 | 1.111 |
| The cluster: compression and four steps in flight | 1.111 | 1.152 |
| Uploads weighted by their precision | 1.152 | 1.147 |
| Seconds a step on that cluster, from one step in flight to four | 3.5 | 1.61 |

Release 0.3.0 ended at 1.224. The unweighted run got there near step 600, in about 42% of that release's time.
This estimate shifts the run's held-out loss, which has 32 sequences, by its final difference from the 256.

An earlier dense run with five Newton-Schulz iterations reached 1.094. Its settings were not kept, so it is
unknown whether they or the polynomials explain the difference. The small model showed none between the two methods.

Muon stays the default although it misses its own reference: AdamW meets its reference only with about two
steps in flight, and then gives a worse model at a lower goodput.
