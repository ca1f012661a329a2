# Peer audits

## Problem

The checksum constrained a few percent of a weight gradient. Twelve colluders among 120 workers planted
a backdoor with 97% success by adding 3% of the honest norm in the checksum's null space, and nobody
was evicted. No statistic can close that gap, because a forged gradient can have every property of a
true one except being true. Someone has to compute it again, and verifiers must not.

## Options

Only the last one was built. The figures for the others are calculated from sizes and link rates.

| Option | Why not |
|---|---|
| More identities in the checksum | They cover O(hidden²) of a stage's values, and the attacker projects them out. |
| One auditor repeats the whole share and downloads the whole upload | It has no blind spot and needs no claims. But a share of 64 microbatches is 280 MB and 5 s of compute on one volunteer, on the critical path, and one colluder confirms a whole upload. |
| The auditor quantizes too, and the verifier compares sketches | Honest devices flip about 1 code in a million, which is 0.2% of the norm. With any margin, that tolerance admits the backdoor. |
| Auditors' parts must add up to the upload, without claims | Any one colluder among a share's auditors absorbs the lie. |
| Sampled whole blocks, with claims | A block costs 512 bytes, so 4,000 draws miss a given row of the head 97% of the time. It needs special cases for the embedding and the head. |
| **Sampled rotated coordinates, with claims** | Chosen. The codec's rotation spreads any change of a block over all its coordinates, so 4 bytes test a block about half as well as 512 do. |

## Details that matter

- **The upload is the commitment.** A hash in advance would let the audit overlap the transfer, for one
  more message and one more state. It was left out, because overlapped steps hide that latency.
- **The projections are keyed by the declared values.** If the worker knew them first, it could fit
  1,500 values to 48 projections. A second round trip would also work, and costs more.
- **The last claim is the remainder.** There is then no sum to check, and no second tolerance.
- **Auditors are drawn after the claims arrive.** Otherwise a colluding auditor tells the forger which
  claim to put the lie in.
- **The worker keeps its exact gradient until the challenge.** Recomputing it would be stateless, but a
  different order of summation could then make an honest worker contradict itself.
- **Auditors never see the answer**, so one that does no work cannot confirm anything.
- **The quantizer's rotation had to become float32.** In int16 its cells were uncertain by 0.1 to 0.2% of
  a block's RMS, and a worker could have chosen every code within that band.
- **No clipping.** A claim gets one more auditor for each doubling of its norm. A forger gains twice the
  effect at a tenth of the chance, and an honest run equals single-process training exactly.

## One tolerance, and ill-conditioned work

The tolerance is 2e-4. The first guess was that float32 always stays within it. It does not: two correct
implementations differed by 7e-3 at 100 times the learning rate, and by 0.22 in the weight gradient of
memorized data, whose tokens cancel. A majority with identical processors would then outvote an honest GPU.

Reviewers in a dispute therefore also repeat the work on weights perturbed by ±2⁻¹⁸. Blame needs an error
of 8 times the quorum's own spread, perturbation included. A claim within the reviewers' *median*
sensitivity is confirmed, so one reviewer cannot widen the tolerance. The first version refused every
result that was uncertain by more than 2%, which would have stalled memorized data. That limit now
applies only to hand-offs.

## Strikes for a corrupt input

On `home` with 48 mixed attackers, a step took 2.9 s, against 1.7 s without them, long after their
eviction. Up to 17 of a stage's 30 workers had a strike, so all their later work had a second auditor.
Corrupt hand-offs had produced gradients of about 1e21. The honest results' squares overflowed
float32 at the verifier, which replaced such a claim by zero, and a quorum then refuted it. No worker
was evicted, so no test noticed. Such claims are now measured in float64, and the attack runs count
honest strikes as well as evictions.

## Details that the manual omits

- Coordinates are drawn uniformly, by energy, and from every row of the head. A sampled block that decodes to 64
  times its declared values is a strike, and so is a gradient for an absent token.
- A group has up to 6 microbatches, or up to 32 on fast links in a fully audited stage of at most 5 workers.
- An auditor returns projections of the sampled coordinates, and for each hand-off its RMS, sampled channels and
  a projection of every token. The tolerance applies beyond the codec's quantization cell.
- Each doubling of a claim's norm or of a flagged input gradient adds an auditor, up to four. Each audited group
  needs an auditor without a recent strike.
- The weight of a draw is 1 for a worker with admitted work, 4 for any other, and less if it is slow. The
  manual's probabilities of a colluding auditor are the colluders' share of these weights. Slow workers and
  those in backoff audit only when the others are too few.
- If too few answer to decide a dispute, every group of the attempt needs a quorum. If a stage is too small
  for one, a violation counts in place of the missing votes. While a quorum sends or reproduces violations,
  those workers have no vote, and only a quorum of the others blames anyone.
- A shadow share has fewer auditors. A very slow uplink sends only its upload's scales and an eighth of the
  codes. For a slow share, peers keep up to 20 versions of the weights as deltas, or 8 of a large stage.
