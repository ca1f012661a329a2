# Uploads carry a leading component

## Problem

Upload noise is the [largest part](loss-gap.md#the-causes-each-alone) of the gap to dense Muon. It is white, while the gradient is not:
at hidden size 128 and step 330, one direction of the inputs has 16 to 33% of the energy of the gate and up matrices, and 35 to 51% of that of the values.
The geometric mean of the inputs' spectrum is 0.14 to 0.56 of its mean for the former. Muon amplifies the weak directions, where the noise is largest relative to the signal.

## Options

The [proxy](loss-gap.md#a-faster-proxy) at hidden size 64, with one step in flight and `v = 0.31`. Dense gives 1.3060, and white noise 1.3355, which is +2.3%.
Bytes of side information are not charged.

| Option | Seeds | Change | Cost |
|---|--:|--:|---|
| For comparison: no noise, but 3/4 of the batch | 4 | −0.7% | |
| Whitening of both sides, to the power 0.25 | 4 | −0.8% | Two full matrices for each weight, in every request |
| Whitening of the residual stream's side, one matrix for two layers | 4 | −0.5% | One full matrix in every request |
| The same for the leading 1/8 of the directions; for one direction | 4 | −0.3; −0.3% | A basis in every request, and state on the verifier |
| **The worker subtracts its own rank-1 term** | 4 | **−0.6%** | A byte for each row and column |
| Rank 2 | 4 | −0.7% | Twice that |

At hidden size 128, with four steps in flight and two seeds, rank 1 gave −0.6% and rank 4 −0.7%. Higher ranks may gain more at width 4,096, where their bytes are negligible. That is unmeasured.
The [production code](loss-gap.md#with-the-production-code) gained 0.2 and 0.7% on two seeds.

**Wrong guesses.** I expected to need 1/16 of the directions, and had designed a shared basis with a protocol change. Whitening fully, or the embedding too, was worse than
whitening mildly, by up to 2.5%. I also expected some parameters to deserve more bits. With noise in one kind alone, the loss rose about in proportion to its size:
1.4% for gate and up, 0.5% for down, and at most 0.25% for each other kind, on two seeds. So bits are not allocated by parameter.

## Design

The term is part of the codec, so a payload is still a function of the gradient and the seed, and the checks see decoded values as before.

- Three power iterations on 128 rows find the direction. Each row is rounded to 8 bits with its own exponent, so all sums are integer sums.
- The remainder is taken after rounding the term, so the upload stays unbiased whatever the term's error.
- The magnitude check adds the term's energy, which a forged payload could otherwise hide. The checksum's noise model is unchanged, and now too large.
- The sum adds the terms of all uploads in one pass over values that are in the cache.
- At width 64 the bytes would be 0.17 bits a value, with which the trellis code gains as much, by calculation. So smaller matrices than 128 have no term.

CPU time on a shared Zen 5 core, without and with the term, as the best of four alternating runs. Single runs differed by up to 70%.

| | Encode `int1.25`, ms | Sum 15 uploads, ms | Bits a value |
|---|--:|--:|--:|
| A `home` stage | 4.0; 4.7 | 8.9; 9.5 | 1.313; 1.355 |
| One 7B layer | 584; 603 | 1,166; 1,248 | 1.312; 1.315 |

Finding the terms of that layer takes 110 ms by itself, so its encoding probably costs more than the table shows.
A GPU runs the PyTorch definition, which no GPU has tested yet.
