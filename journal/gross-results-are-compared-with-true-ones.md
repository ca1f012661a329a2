# A fault of several words in a gross hand-off evicted an honest worker

**Found by** the model that wrote the [word sums](flipped-bit-in-a-gross-result.md), by reading. Seven changed words in an unusual activation or loss reproduce it in the harness.

**Cause.** A gross, outvoted hand-off evicted unless one of two guesses about the fault applied: it spared the even or the odd tokens, or it changed one word.
Neither knew the true result, which can be gross itself. Then any error evicted, however small.

**Fix.** Before it evicts, the verifier fetches the true bytes from an auditor, with `Audit.byte_selection`, and checks them against the quorum's digest.
It evicts only if over a quarter of the tokens are over 10% off, and over 8 words differ (`detection/gross/differences.py`). A late reply is compared with its confirmed repetition.
A result in which every token is zero or not finite needs no comparison, so that a lagging worker's probe still evicts. The word sums and the rule on even and odd tokens are deleted.

**Cost.** One more audit of one microbatch, and one hand-off on the fastest auditor's uplink, before each such eviction. The step waits for it. Each hand-off is 16 bytes shorter, and a worker saves its 0.5 ms for the sums.

## Gross hand-offs that did not evict

Model testers found these three, the last two by reading.

| Attack | Cause | Fix |
|---|---|---|
| Scale the channels from 128 on | The test read 128 channels | It reads all. Only an end stage's correlation and slope need the tables, and stay on 128 |
| Scale just under half of the tokens | The size was their median | The upper quartile has a limit too |
| Attack directly after a verifier's restart | The samples behind the limits were in memory | They are in the detector state, 7 KB of it. A rollback discards them |

The first version of the test centred and scaled copies of the tensors in float64. On all channels that takes about ten passes with a write, so it now derives every feature from dot products of the float32 rows.
Their cancellation hides a variation below 0.3% of the norm, which is therefore the floor of that feature.

## Measurements

Each is one run on shared cores, and includes the [withheld uploads](gross-uploads-are-withheld.md).

**Honest results** in 200 disturbed steps, with 3 stages of 6 workers and 24 microbatches (`benchmarks/detection/gross_results.py honest`). Nobody got a strike.

| Result | Gross before | After | CPU µs before | After |
|---|--:|--:|--:|--:|
| Hand-offs of the first and the middle stage | 0 of 15,309 | 0 of 15,387 | 352 to 488 | 306 to 441 |
| Losses | 0 of 5,322 | 2 of 5,321 | 557 | 499 |
| Input gradients of the last stage | 5 of 4,990 | 2 of 4,987 | 507 | 454 |
| Uploads, without the hashes | 0 of 2,440 | 0 of 2,341 | 2,432 to 2,831 | 2,174 to 2,595 |

A clean run of 2 × 30 workers (`clean_run.py --seed 1`) committed 763 steps with 98 pauses, 21 disconnections and 7 restarts of the verifiers, and gave no strike.

**Attacks** (`gross_results.py attacks`, the same shape). 53 of 56 attackers left in the attempt of their first result, against 52 before. The others sent a doubled loss, or one of two repeated uploads at a middle stage.

**Device faults** of a worker without a strike (`python -m benchmarks.faults.device_faults --no-strike`). The trials now compare hand-offs with the true ones, and send the test's digest, as a verifier does.

| Fault | With an effect | Evicted |
|---|--:|--:|
| The six `DEVICE_FAULTS`, and one bit of any array | 3,150 | 0 |
| Zero, constant, noisy, stale and doubled activations and uploads | 1,000 | 0 |
| The same error on both back ends, for 10% or 50% of the data | 200 | 0, against 3 of 100 before |

**SmolLM2-135M-Instruct** in 5 stages (`benchmarks/detection/gross_pretrained.py --seconds 240`). Gross of 256, by stage:

| | 0 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| Honest output; input gradient | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Noise | 0 | 256; 256 | 256; 256 | 256; 256 | 93; 256 |
| Doubled | 256 | 256; 35 | 256; 209 | 256; 197 | 0; 88 |

None of 165 honest uploads was gross, and all 20 of noise or doubled were. The texts differ from those of the [earlier run](one-gross-result-evicts.md#measurements), so the rates are not comparable.

**One layer of a 7B model**, in CPU milliseconds on one loaded core, as the median of 7 calls:

| Test | Before | After |
|---|--:|--:|
| Activation | 5.7 | 11.0 |
| Input gradient | 8.0 | 14.9 |
| Upload of two microbatches in `int1` | 316 | 257 |
| Of that, the copy of the public channels, and now their hash | 6.9 | 18.4 |

The difference for the whole upload is noise.

## Rejected, and wrong guesses

| Option | Why |
|---|---|
| More word sums, as an erasure code | Each further word costs a pass over every hand-off, and no number covers a small error in all words |
| A sample of each result in every review | It doubles the digests and adds work for each claim at the verifier, for a comparison that an attacker needs once |
| Only the rule on tokens | Tried first. Seven scattered words changed over a quarter of the tokens in the harness's short sequences, and evicted |
| Only a rule on words | Doubling an integer hand-off changes just its scales, and a small kernel error changes most words |
| [Withhold gross hand-offs](gross-uploads-are-withheld.md) too | The flow would wait for a vote, and a hostile neighbour can cause that for every microbatch. It would not cover a fault after the test either |

We had rejected this comparison because it seemed to need a peer with old weights. The attempt is still open at the verdict, so every auditor has them.

## Open

- A fault that changes over a quarter of the tokens evicts, if it follows the worker's test, or has the same bits on both back ends and spares the self-test.
- Noise of the honest size in only the channels from 128 on is not gross at the first and the last stage.

**Tests.** `several_words_that_change`, `scaled_in_later_channels`, `under_half_of_its_tokens` and `directly_after_a_restart` in `tests/testing/test_gross_results.py`.
