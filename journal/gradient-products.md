# Evicting a weight-gradient attacker on any link

A worker that is too slow for admitted work was checked only by whole shadow uploads, and two were
needed. At 7B that is 58 MB each with the hand-offs, so a link under 2 Mbit/s missed the 20 steps.

| Option | Verdict |
|---|---|
| Never ask such a worker for a gradient | Not built. The promise would hold only because the attacker sends nothing |
| Upload the columns of a secret set of channels | Not built. Few channels need more bits for the same power: about 1/32 of an upload at 7B, and 1/4 on `home`. Every identity would need a second form |
| The rotation sum folded to 16 probes (240 bytes) | Not built. Rounding noise has low rank, so its energy would vary too much for a fixed limit |
| **The whole rotation sum, in bfloat16** | Built. 4 KB with 64 probes and 16 KB with 128, at any model size |
| One product for each share | Not built. The second share needs the newest weights and four more hand-offs, so the downlink would set the time |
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
within 2 attempts.

## Measurements

SLOW_RESULTS

The first run never started. A worker under 0.67 Mbit/s needed more than 10 s for the 32 KB link
sample, and was disconnected as unresponsive each time. The first sample now has 120 s.

Two violations of one share can have a common cause, so only a gross error counts. In harness runs with
duplicated, padded and rare samples, spikes and learning rates from 10⁻⁷ to 0.03, none of 231,000 honest
products reached 0.16 of the limits of an ordinary upload, although 2,190 had a relative error above 25%.
