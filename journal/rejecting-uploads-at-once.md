# Rejecting a wrong upload the first time

Release 0.1.0 committed 228 constant, random, stale or doubled weight gradients in the 102 gross runs
of the attack matrix, and took up to 17 attempts to evict their senders. A log of every upload's
statistics showed three groups:

| Group | Why it passed |
|---|---|
| Doubled or random, at `int0.5` and at the last stage | The slope was 3 to 7 standard errors from 1, and only 7 rejected |
| Stale or repeated, early in training | The gradients of different shares are alike then, so the slope is near 1 |
| Repeated in a second reduce round | It differs from the true gradient only by the dropped microbatches |

## What each change gains

Hidden 32, 16 × 30, 48 attackers (constant, stale, noise, × 2), from steps 0 and 40, three seeds. Each
row removes one change from the detector of commit `5e51de2`.

| Detector | Corrupt uploads committed | Slowest eviction |
|---|--:|--:|
| 0.1.0 (one seed) | 30 | 10 |
| All changes (three seeds) | 0 | 6 |
| Without rejection below 7 standard errors | 13 | 8 |
| Without the staleness regressions | 11 | 8 |
| Without the minimum precision for narrow models | 2 | 10 |

**The variance at half a bit was three times too large.** With the noise of each feature summed
exactly, honest scores had an RMS of 0.7 to 1.2 without that factor. A fixed factor of 1.3 then gave 5
honest violations in 336,000 uploads with `int0.5` forced at hidden 16. The factor is now
`1 + 32 / block size`: none in the 131,000 uploads that were read of the repeated runs.

**Staleness.** A stale gradient is right in the part that all shares have in common. So the residual is
regressed on the rest: the share's prediction minus its projection on the peers' sum, and minus the
worker's previous share. With two workers a stage and a stale attacker from step 0, keeping the
previous share across attempts took one seed from 9 committed uploads and 16 attempts to 0 and 8. It
works across attempts only while the probes are the identity. Keeping random probes for 4 attempts
gained nothing at hidden 128 (no upload committed either way), and was dropped.

**Minimum precision.** The slope's error is about the codec's error over the probe count. Half a bit
at hidden 32 is twice as noisy as anything that a wide model meets, and saves a kilobyte.

**Probes.** On SmolLM2-135M, one down matrix causes up to 96% of the noise, because a massive
activation fills whole codec blocks. Standard errors at `int0.5`, stages 1, 6 and 14:

| Probes | Standard errors | Lowest score of a doubled gradient |
|---|---|--:|
| 64 dense (0.1.0) | 0.13, 0.30, 0.05 | 0 |
| 64 sparse, Gaussian multipliers | 0.09, 0.20, 0.10 | 1.0 |
| 128 sparse, Gaussian multipliers | 0.04, 0.09, 0.06 | 6.5 |
| **128 sparse, multipliers of nearly equal size** | 0.04, 0.08, 0.02 | 6.4 |
| 288 sparse | 0.02, 0.03, 0.02 | 18 |

The cost grows with the square of the count. Sparse probes (one channel in one probe) take 1
multiplication for each parameter where dense ones took 64.

The final detector commits 5 such uploads in the 57 runs that have weight-gradient attackers, and
evicts within 10 attempts. All 5 are in cases with two workers or with a restart in every attempt;
[a later entry](repeated-uploads.md) explains them.

## Noise in the null space

It breaks the up/down scale identity, but at half a bit only raises that residual's energy by about
40%. With exact variances for each channel, the energy is close to chi-squared, and can be tested
sequentially. One test over all identities evicted 26 of 36 attackers within 40 attempts at hidden 64.
A second test for the MLP alone, with a lower bet, evicted all within 12. Noise that also satisfies the
scale identities is not detected (0 of 36). Comparing it with the cohort was not built: a hostile
majority could frame an honest worker that way.

## Not kept

- **Exact probe products, sent after the upload.** Not built. The products would be checked exactly
  against the hand-offs, but against the upload only through the same codec noise. A worker could send
  true products with a doubled upload.
- **A regression between the two sides of each scale identity** (commit `a5bc485`). For negated gains at
  hidden 64, it cut the committed uploads from 18 to 0, and evicted nobody sooner.
- **A tight limit on the whitened residual's energy.** It held for random weights (at most 1.11 times
  the prediction at hidden 64). SmolLM2 reached 1.27, which scored 10.
- **Rejecting every large upload whose slope is not clearly above 0.** On `home`, honest first-stage
  gradients reach 10 to 3,800 times the cohort's between steps 12 and 40, with standard errors up to
  14. The rule now also needs scale residuals that look like noise.

## Honest workers that were evicted on the way

About a million honest uploads in disturbed runs showed none of these.

| Run | Evicted | Cause | Correction |
|---|--:|---|---|
| `home` on a real cluster, steps 26 to 35 | 29 | Scale residuals of 3.5 to 6.3 for whole cohorts. Probably the per-channel gain error of `int0.5`, once gradients are aligned with the weights: a synthetic case scores 3.8, but reruns with real gradients did not reproduce it | A variance term for it, and a discount by the cohort's upper third |
| Memorized data, bfloat16 | 8 | The tokens' terms cancel to 10⁻⁴ of their energy, and the rounding errors do not | The allowed rounding noise grows with the cancellation. A first version ignored duplicates, and still evicted a worker after 600 steps |
| Memorized data (also in 0.1.0) | 5 | Standard errors near 1 for many steps, so half of the uploads missed the fixed limit | Such a rejection is assumed to have probability 0.5, and history stands in for a missing quorum |

## Honest uploads that were clipped

The norms have a power-law tail: on `tiny`, 5 of 38,000 uploads were over the limit, by up to a factor
of 2.1, in embedding, gain, query and output tensors alike. A larger fixed limit would give every
attacker that factor in every step. An allowance that a worker uses up and slowly regains adds 5% to
the long-run limit, at the price of one upload at 16 times the limit. It does not cover the
first-stage spikes of `home`.

## No evidence from excess noise below 1 bit

The cause of the evictions on `home` was not known then ([it is now probable](honest-uploads-beyond-the-noise-model.md)), and the cohort discount
protects only against an error that a third of the cohort shares. A standard error shrinks with the
width of the model, and an error of the noise model does not. So the two residual tests now ignore
`int0.5` uploads. Those can still be rejected, and the shadow shares that follow have 1 bit. The price
is that quiet noise outside the rotation identity is not evicted from a worker that uploads half a bit.

## The slowest link

In a run of `home`, a last-stage worker that scaled its weight gradient by 10 was evicted only in
attempt 22. Its link needed about 7 attempts for one shadow share, and three violations were required.
The harness delays a shadow share by at most 2 attempts, so it never showed this.

| Option | Verdict |
|---|---|
| The smallest codec for slow links | Not built. Half the time, but a doubled gradient is then no longer a violation at the last stage |
| Upload a secret part of the gradient | Not built then. [Gradient products](gradient-products.md) later removed the dependence on the upload |
| **Two violations evict if each shadow share took 3 attempts or more** | Built. No honest upload of the long runs was a violation |
