# The replica delta, and the optimizer defaults

## Problem

Every worker downloads its stage's update in every step, so the update must take about 1 bit a
weight, and the validation loss must stay within 2% of dense training.

## Experiment

`benchmarks/codec_quality.py`, shape `short` (16 stages, hidden 64, 32 tokens), 64 microbatches,
1,000 steps, learning rate 3e-3, beta1 0.8 and seed 0 unless stated. The intended study was the `home`
shape on a GPU. None was available, so this one ran on CPUs, at 7 to 12 minutes a run. The choices
were made on the validation set that is reported here.

| Uploads | Replica | Hand-offs | Change | Loss |
|---|---|---|---|---|
| dense | dense | dense | | **1.432** |
| dense | dense | dense | seed 1 | 1.435 |
| dense | dense | dense | beta1 0.6 / 0.7 / 0.9 | 1.442 / 1.439 / 1.471 |
| dense | dense | dense | learning rate 6e-3 | 1.444 |
| 1 to 8 bits | dense | dense | | 1.421 |
| 1 to 8 bits | 1 bit, gain 1 | int8 | | 1.453 |
| 1 to 8 bits | 1 bit, gain 1 | int8 | beta1 0.6 | 1.432 |
| 1 to 8 bits | 1 bit, gain 1.35 | int8 | | **1.427** |
| 0.5 to 4 bits | 1 bit, gain 1.35 | int6 | | 1.436 |
| 0.5 to 4 bits | 1 bit, gain 1.35 | int6 | seed 1 | 1.440 |
| 0.5 to 4 bits | 1 bit, gain 1.35 | int6 | beta1 0.7 | 1.449 |
| 0.5 to 4 bits | 1 bit, gain 1.35 | int5 | | 1.566 |

Quantized uploads alone cost nothing measurable. The first replica codec, signs times the mean
magnitude, brought the loss to 1.5% above dense. A lower beta1 recovered that, which suggests that
the cost is delay and not noise: a replica that lags acts like extra momentum.

## The gain

The mean magnitude minimizes the error of one delta, but transmits only 64% of the signal. A larger
scale transmits more of it. For a master that moves by unit Gaussian steps with autocorrelation 0.8:

| Gain | Lag in steps | RMS of master minus replica |
|---|---|---|
| 1 | 0.64 | 1.62 |
| **1.35** | 0.29 | 1.23 |
| 1.57 | 0.11 | 1.25 |
| 1.8 | 0.00 | 1.73 |

The guess was a trade of less lag for more noise. Up to about 1.5 both improve. The gain costs no
bytes and changes only the encoder. By itself it took the loss from 1.453 to 1.427, on one seed.
Values other than 1 and 1.35 were not trained.

## Half a bit

With four steps in flight, a delta occupies a median downlink for a seventh of each step, and the first
stage's next flow waits for it. `int0.5` sends the 1-bit delta of only the half of the weights whose
difference is largest. That took the queue model of `home` from 1.34 to 1.27 s (mean of three seeds).

The guess was that the added lag would cost as much as a fifth step in flight. It was wrong.
`benchmarks/training/convergence.py`, hidden size 128, 8 layers in 4 stages, 128 microbatches, 1,000 steps,
4,096 held-out sequences, one run each. These runs selected single blocks, where the codec selects segments
of at least 1,024 weights.

| Optimizer | Depth | Whole delta | Half | A quarter |
|---|--:|--:|--:|--:|
| Muon | 4 | 1.296 | 1.297 | 1.322 |
| Muon, with [weighted uploads](stale-gradients.md#weighting-uploads-by-their-precision) | 4 | 1.289 | 1.286 | |
| Muon | 5 | | 1.322 | |
| AdamW | 2 | 1.364 | 1.363 | |

## The output projections were rarely selected

Muon later gave the output projections 0.4 of the rate. Their differences were then the smallest, so the half-bit delta omitted them until they lagged by many steps.
The [proxy](loss-gap.md#a-faster-proxy) at hidden size 64 showed it, with four steps in flight and noisy uploads. Earlier proxies had selected within each kind of matrix.

| Replica | Seeds | Loss |
|---|--:|--:|
| Exact; one bit | 4 | 1.3419; 1.3441 |
| Half a bit, by the largest difference | 4 | 1.3570 |
| **The output projections' differences count 2.5 times** | 4 | **1.3493** |
| They count 4.3 times; the halves alternate | 4 | 1.3505; 1.3505 |
| From the bold row: a gain of 1.55; 0.7 of the prediction | 4 | 1.3525; 1.3490 |
| From the second row: no error in each matrix's leading 1; 4 input directions | 3 | 1.3533; 1.3548 |
| From the second row: Gaussian errors as of a half-bit trellis code | 2 | 1.3531 |

The guess was that the error in a few sharp directions matters, as it does for uploads. It does not. Alternating is as good here, but would spend half of
the first stage's delta on embedding rows that have hardly changed. The format is the same, so stored logs replay as before.
Two seeds of the [production code](loss-gap.md#with-the-production-code) showed no gain.

## Whole deltas during the ramp

Nearly all of the half-bit delta's cost arises in the first 200 steps, and the run never recovers it. I found that while I looked for bytes that cost no time:
a step at depth 1 takes four times as long as later ones, so its links are mostly idle. The proxy at hidden size 64, with `v = 0.138` and depth 4 from step 200.
Each row is a mean of four seeds, with a standard error of about 0.002.

| In the first 200 steps | With the usual uploads | With nearly exact uploads in those steps |
|---|--:|--:|
| Half a bit | 1.3410 | 1.3371 |
| One bit | 1.3372 | 1.3347 |
| `int2` | | 1.3303 |
| An exact replica | 1.3319 | 1.3309 |
| The same for only the 67 steps at depth 1 | | 1.3330 |
| Half a bit, and a prediction of at least two steps against the codec's lag | 1.3395 | |
| Half a bit; an exact replica, both with a warm-up of 70 steps for 20 | 1.3448; 1.3345 | |

**As built: two passes of one bit at depth 1, and one pass until the depth is full.** On six seeds that gave 1.3321 against 1.3393, which is **−0.5%**.
One bit in all 1,000 steps gains about as much, and lengthens each step by 0.7 to 1 s in the queue model.
At hidden size 256, one pass in the ramp and finer uploads gave −0.1 and −0.7% on two seeds.

- Two passes use the kernels of one bit, also on a GPU. `int2` would have needed a second packing in each worker's chain of versions.
- The size of a payload identifies its format, so neither the protocol nor the log has a new field, and stored logs replay as before.
- The verifier's history of deltas is now limited by its bytes, and not by their number.
- **Unmeasured:** the time that the larger deltas add to the ramp's steps. By the queue model's price it is at most 3 s of 48 at depth 1, and 1 s of 24 or 16 later.
  `stagewise plan` omits it, and the larger logs of those steps, by up to a fifth.
- Finer uploads during the ramp would add about 0.1% to this gain, and were not built. I had guessed that they, and not the delta, mattered early.

## Decisions

- beta1 stays 0.8 and the learning rate 3e-3. A wider model probably needs a lower rate; that was not
  measured.
- Hand-offs stay `int8`. `int6` was within the noise here, but one bit less costs 9%, and on a
  pretrained model `int6` already makes the gradient 16% wrong.
- A rotation before the 1-bit delta was not built: it would add a matrix product on every worker in
  every step, and the loss leaves nothing to gain.
