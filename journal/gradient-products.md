# Evicting a weight-gradient attacker on any link

A worker that is too slow for admitted work was checked only by whole shadow uploads, and two were
needed. At 7B that is 58 MB each with the hand-offs, so a link under 2 Mbit/s missed the 20 steps.

| Option | Verdict |
|---|---|
| Never ask such a worker for a gradient | Not built. The promise would hold only because the attacker sends nothing |
| Upload the columns of a secret set of channels | Not built. Few channels need more bits for the same power: about 1/32 of an upload at 7B, and 1/4 on `home`. Every identity would need a second form |
| The rotation sum folded to 16 probes (240 bytes) | Not built. Rounding noise has low rank, so its energy would vary too much for a fixed limit |
| **The whole rotation sum, in bfloat16** | Built. 4 KB with 64 probes and 16 KB with 128, at any model size |
| One product for each share | Not built. A worker that repeats its first gradient would pass its first share |
| **Three products of one share: both microbatches, and each alone** | Built. The sum is first, so a worker that repeats its first gradient fails the other two |

[An earlier entry](rejecting-uploads-at-once.md#not-kept) rejected products because a worker can send
true ones with a false upload. That still holds, so a product never admits a gradient. A worker could
already be honest in shadow shares, which it recognizes by their size.

The probes are new for each share, because the worker learns them. Revealing the step's own probes
after the step would have saved one sketch, but a stalled stage would then wait for itself.

The worker computes the sum with dense matrix products in PyTorch. The verifier's kernel is faster,
but importing it would add its compilation to every volunteer's first start.

## Products after a refuted upload

They were first sent only in shadow shares. Once [only gross errors counted twice in a
step](honest-uploads-beyond-the-noise-model.md), a stage's only worker could repeat an old gradient for
ever: 4 of 4 such attackers stalled their stage for 30 attempts. It gets no shadow share, and the
gradients of 256 microbatches are alike. The gradient of one microbatch is far from both, so products
now follow every refuted upload. With 1 or 2 workers a stage, 72 of 72 gross attackers were then evicted
within 2 attempts while each product counted, and within 5 with one event for each share.

## Measurements

`benchmarks/detection/slow_attackers.py`: the most attempts to eviction among a doubled, a random and a constant
gradient, one run each. The slowest uplink of a run is at the last stage, whose messages are largest.

| Uplink in Mbit/s | 2 | 1 | 0.5 | 0.25 |
|---|--:|--:|--:|--:|
| Shadow uploads (4.0 s a step) | 9 | 16, and 59 at the last stage | | |
| Products, each one an event (2.5 s a step) | 4 | 5 | 6 | 11 |
| **Products, one event for each share** (3.1 s a step) | 4 | 5 | 8 | 22 |

The first run never started. A worker under 0.67 Mbit/s needed more than 10 s for the 32 KB link
sample, and was disconnected as unresponsive each time. The first sample now has 120 s.

## One share is one event

At first, two gross products of one share evicted, so that nothing waited for a second share. In harness runs with
duplicated, padded and rare samples, spikes and learning rates from 10⁻⁷ to 0.03, none of 231,000 honest
products reached 0.16 of the limits of an ordinary upload, although 2,190 had a relative error above 25%.

That margin did not hold. With two symbols and `int8` hand-offs, an honest worker was evicted in one
attempt (`clean_stress.py extreme/61004`): the hand-offs' side of the identity was mostly coherent
rounding, so the upload and all its products were wrong together. The products of a share now count as
one event, and the gross limit follows the rounding. An eviction therefore needs a second share, and
depends on the link again, through four hand-offs and the weights.
