# Attacks written from the audit's source

## Problem

The audit's first adversaries were written together with the audit, so they share its assumptions. The
attacks here were written later, from the source alone, by a model that had not written the audit. The
goals were to commit a forgery, to get an honest worker struck, or to slow the run. The adversaries are in
`testing/adversaries/audit_evasion.py`, and their tests in `tests/testing/test_audit_evasion.py`.

Runs use the in-process harness at the shape `small`, with 2 stages. *Full stages* means 30 workers each,
128 microbatches, and attacks from step 20. Goodput is in microbatches per virtual second. Figures
separated by slashes are seeds 0, 1 and 2; other figures are from seed 0.

## Forgeries

Three had one cause: **the sender's own payload set the width of the check.**

**Inflated scales** (`inflated_scales`, fixed in `53d7147`). The tolerance is relative to the uploaded
scales, so an upload that decoded to 100,000 times its declared values was confirmed whatever it
contained. The first fix sampled the largest block whole, and compared whole blocks with their scales.

**One inflated head row** (`inflated_head_row`, `b9eb87a`). That fix was incomplete. A rare token's row
times 5,000 is still not the largest block. The worker now declares 8 more coordinates for the 1/64 of
the sample that is smallest for its scale. Both sides derive them, so they cost 12.5% more values and no
round trip. With 5 workers a stage, `int0.5` and a learning rate of 0.03, over 300 steps:

| | Forged uploads committed | Eviction | Payload's probability |
|---|--:|---|--:|
| Before | 181 | None; one strike | 2.5e-5 |
| After | 0 | After 7 attempts | 7.7e-7 |

The forgeries planted no backdoor. A factor of 1,000 was too small: it deviated by 2e-4 to 7e-4, and was
evicted without the fix.

The check itself struck honest uploads where `int0.5` left fewer than 8 codes in a block: 5 of 180
synthetic gradients at hidden size 8, and 10 of 12 at 262. Such blocks now use `int1`. Over 7 codecs, 6
hidden sizes, and Gaussian, squared Cauchy, sparse, zero, rank-one and underflowing blocks, the largest
honest ratio is now 10.5, against a limit of 64.

**A huge token in a hand-off** (`afa194c`). Its quantization cells grow with it, and with them the radius
of its projection. Extra auditors share the seed, so they do not help. Passes in 20,000 honest audits of a
64 × 64 `int8` hand-off with an RMS of 1:

| Forgery | Before | 16-bit multipliers | And the microbatch's RMS |
|---|--:|--:|--:|
| +10,000 and −10,000 in two channels | 76 | 3 | 0 |
| +10,000 in 17 channels, one more than the codec stores exactly | 480 | 487 | 0 |
| +0.3 in one channel | 17,844 | 17,867 | 17,867 |

**A large input gradient with colluding auditors** (`afa194c`). It dominates the honest uploads of all
earlier stages, but got 2 auditors where an equally large upload gets 5. It now gets up to 6. Eight workers
with `token_scale,factor=1e4,probability=0.01,reviewer=confirm` committed 0 / 0 / 1 in 60 steps of full
stages before, and none after. Those counts are too small to show the gain; the test checks the number of auditors.

## Blame for honest workers

Three had one cause: **results on a corrupt input are audited too**, and the sender chooses that input.
One token or a whole hand-off times a constant, in 22 cases from 0 to 1e37, gave no honest strike or failure.

| Attack | Effect | Fix |
|---|---|---|
| An input gradient near 1e18 | It overflowed the upload of every worker that took it over, and put a stage into backoff | Gradients above 2²⁴ are not handed on (`bf4d036`) |
| `overflow_boundary`: a token of norm 2⁶⁴ | Its squared norm overflows in one order of summation only, which perturbed weights do not reveal. Eight attackers got 3 / 4 / 5 honest workers of a full stage struck | Activations above 2⁴⁸ are not handed on: 0 / 0 / 0 (`afa194c`) |
| `cancelling_gradients`: ±100,000 on two equal first tokens | Their rounding error lands in an honest worker's last claim, whose own group is well conditioned. 92 attacks by a worker exempted from penalties gave 17 honest strikes | The output gradients bound that error, and the bound prevents only blame: no strike, but 28 failures (`afa194c`) |

Two alternatives for the last were not built. Widening the tolerance by the bound would confirm forgeries
beside a naturally large gradient. Cancelling strikes for microbatches that are dropped later would let a
colluder at the next stage cover for any forger.

## Stalls and slowdowns

**A gradient for an absent token** (`absent_token_gradient`, `53d7147`) was a violation too small for any
audit to refute. It dropped the share without blame, so eight workers could refuse every step. It is now a strike.

**Control of a dispute** (`false_sensitivity`, `34560a6`). The tolerance was the median sensitivity of the
first replies, which colluders can dominate. It now needs a quorum. Two fast downlinks could also exclude
all honest workers as too slow, so the reference is now the fastest third.

**Disputes at no cost** (`opposite_errors`, `afa194c`). A claimant 0.9 tolerances too high and an auditor
0.9 too low contradict each other, and neither can be struck. Eight of a full stage, over 60 steps:

| | Requests in disputes | Goodput | Without attackers |
|---|---|---|---|
| Before | 2,271 / 1,357 / 1,642 | 124 / 168 / 197 | 230 / 268 / 338 |
| After | 175 / 142 / 129 | 175 / 186 / 274 | 229 / 270 / 327 |

A worker that is a quarter of the tolerance from each member of a quorum now gets a failure. The stage then
lacks the attackers' links, which include its four fastest.

- A failure for every overruled reviewer came first, and was removed in `3543681`: lone reviewers were
  evicted without it.
- A lower limit for strikes would not work. They need 8 times the sensitivity, whose median after 400
  steps is 4e-6 to 1.3e-5.
- Honest kernels differed by at most 0.8 sensitivities in 8,418 claims, at learning rates from 0.005 to 0.5.

**Staying a suspect.** One strike in 45 attempts evicts only after about 1,400, and each attempt then had a shadow
share with 3 auditors. It now has one. With the 3 fastest workers of each full stage, this saved 14% of
the audits in 180 steps and, against expectation, no goodput. A limit on the shadow share's size gained nothing either.

| Attack | Goodput |
|---|--:|
| None | 323 |
| One strike, and then honest work with a second auditor | 280 |
| Withholding everything | 262 |
| A strike in every 45th step, before | 249 |
| The same, after | 244 |

**Declaring memory for one microbatch** keeps a selected slot without doing its work. It cost about as
much as withholding (147 against 143 with 8 workers, 174 against 184 with 3 a stage), so nothing changed.

## What remains

| Limit | Why it stays |
|---|---|
| A forgery is committed if all its auditors collude | A second routine auditor doubles the audit traffic |
| A worker keeps a second auditor after any strike | Otherwise a forger regains its first chance after every backoff |
| Sparse errors of ordinary size mostly pass | Only more samples help. A strike follows about 8 committed values of 0.3 RMS |
| Where the sensitivity exceeds 1e-4, disputes have no penalty | Honest devices disagree there too. No run measured this attack on such a model |
| One audit suffices, even a suspect's, if no other peer answers | A stage of two must survive a transient fault. In a full stage, all 22 honest workers would have to be silent |
| Dropping hard held-out samples biases the held-out loss | It costs a strike or a failure, lowers the reported count, and changes no weight |

The backoff does not starve an unreliable volunteer for good, but it is severe. In a simulation of the policy alone:

| Admitted attempts per failure | 30 | 100 | 300 | 1,000 |
|---|--:|--:|--:|--:|
| Attempts outside backoff | 6% | 20% | 60% | 98% |

The verifier cannot tell such a volunteer from a worker that withholds, so a shorter backoff helps both.
