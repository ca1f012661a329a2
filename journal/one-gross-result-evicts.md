# One gross result evicts

## Problem

Seven expected failures and one find by a model tester had one cause. An eviction took three strikes, and the second and third needed the
attacker's cooperation. After its first it could stop, delay its probes, disconnect, download the weights, fail a task after each probe, or declare
memory for one microbatch. [Worker states](worker-states.md) argues that nothing can help, because a device with one fault sends the same messages.
That holds only while the honest program sends its faulty result.

## Design

Worker and verifier share a pure test, `detection/gross/`. The worker applies it to its encoded bytes. If it fires, the worker runs its self-test, and computes that
result again on the reference back end, from a second, hashed copy of the weights. It sends the result only if the bytes are equal.
The verifier applies the test only to results that are already refuted, with thresholds that are 0.01 wider. A hit is a *final* strike.

| Result | Test | Needs |
|---|---|---|
| Any | Not finite, or zero for operands that are not | Nothing |
| Hand-off, loss | Four features on 128 channels, against limits in the request | The last 128 samples, 8 from each attempt. At an end stage, those channels of the embedding or the head |
| Upload | The checksum, on public channels | The worker keeps its share's results, and copies those channels of its weights |

Each of these rules closes a way to evict an honest worker:

- The limits travel in the request, and the claim keeps them, so both sides use the same numbers.
- Only a majority of the live voters, and at least two, make a strike final. A violation also wins a tie or a pair, and a neighbour can cause one.
- A claimant that contradicts itself gets an ordinary strike, unless a quorum shows which digest is wrong: audits are not tested.
- An upload after a takeover is exempt. The worker would test it against hand-offs that the verifier never saw.
- A bit can flip between the test and the socket. We first thought that window negligible, and a model tester evicted an honest worker with one such bit in a loss, and one in an upload's scale offset.
  A hand-off must now be gross in its even and in its odd tokens, and a compressed frame has a checksum, so that one flip cannot reach both. An upload must have the digest of the tested bytes.
  So gross bytes with a true digest, which evicted at first, need three strikes again.
- No exemption depends on the worker's copy of the weights, and a fit without a signal fires on the worker but not on the verifier. A dead device alters that copy too.

The reference back end takes 7 times as long, so a repetition can make a worker late. Its peer would then repeat the same unusual microbatch, and be late in turn.
So the task that replaces a late one has no test, and a late reply that is gross and right shortens the backoff. Limits apply only if the operands are usual,
which also exempts the input with known losses without marking it.

The vote on a worker's first wrong result used to end those on its others. They now continue for the gross ones, or a quiet error would hide them.

## Measurements

Each is one run, on shared cores, before the rule on even and odd tokens, which can only lower the attacks found. The harness runs have 3 stages of 6 workers, 24 microbatches and the `small` shape (`benchmarks/detection/gross_results.py`).

**Attacks.** Seven attacks on eight targets began at step 20, and each attacker was honest from its first strike on. 52 of 56 left in the attempt of their first result.
The others were a doubled loss, a doubled input gradient at the last stage, and two repeated uploads of a middle stage. They need three strikes, as before.

**Honest results**, over 200 steps with the disturbances of the clean runs. Nobody was evicted.

| Result | Tested | Gross |
|---|--:|--:|
| Hand-offs of the first and the middle stage | 15,205 | 0 |
| Losses | 5,305 | 1 |
| Input gradients of the last stage | 4,953 | 10 |
| Uploads | 2,277 | 0 |

A wider lower margin on the size removed the cases that we had examined in a shorter run, but did not lower the last stage's count here. Its cause is not known.

**SmolLM2-135M-Instruct**, with fixed weights, 5 stages, 64 tokens of prose and code, and shares of 8 (`benchmarks/detection/gross_pretrained.py`). Gross of 464, by stage:

| | 0 | 1 | 2 | 3 | 4 |
|---|--:|--:|--:|--:|--:|
| Honest output; input gradient | 0 | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Noise | 0 | 464; 464 | 464; 464 | 464; 464 | 333; 464 |
| Doubled | 459 | 464; 97 | 464; 339 | 464; 376 | 0; 6 |

The first stage's output hides its embeddings, so noise is not found there. None of 295 honest uploads was gross, and all 20 of noise or doubled were.

**Device faults** of a worker without a strike (`python -m benchmarks.faults.device_faults --no-strike`), counted if the verifier's test finds a wrong reply gross:

| Fault | With an effect | Evicted |
|---|--:|--:|
| The six `DEVICE_FAULTS`, and one bit of any array | 3,150 | 0 |
| Stale, constant and doubled hand-offs; zero, stale, noisy and doubled uploads | 700 | 0 |
| The same error on 10% of the data, in the fused kernels only | 100 | 0 |
| The same, on the reference back end too | 100 | 3 |

The last fault also passes the repetitions after a strike, so three strikes could already evict for it. The trials with a strike were repeated only at the size of the tests.

**Cost.** CPU seconds for one layer of a 7B model (202 million parameters, 512 tokens, `int1`), on one core:

| | Task | Test | Task with a repetition |
|---|--:|--:|--:|
| Forward | 0.93 | 0.003 | 6.5 |
| Backward | 2.4 | 0.004 | |
| Upload of two microbatches | 0.64 | 0.10 | |

At the `small` shape a hand-off takes 0.3 ms and an upload 1.7 ms. Audits, which are ten times the work, are not tested. A request grows by 26 bytes.
The verifier measures 8 microbatches in each attempt, and copies the channels once more.

## Rejected, and wrong guesses

- **Always compute twice, and compare the refuted payload with the true one.** It needs no test and covers every case. By count it adds 7 passes to the 44 that a worker runs for each
  own microbatch, but all on the critical path, and a second prepared copy of the weights. A wrong kernel would pass it. Not built.
- **Fixed thresholds.** SmolLM2's first stage returns over 7 times its reference, so it would repeat everything.
- **Limits that the worker learns and declares.** An attacker would centre them on its forgery, and the verifier would have to check each change.
- **The verifier's own statistics.** Their sketches and channels are secret, so a worker's test would agree with them only probably.
- **A second computation on the same back end.** It is 7 times cheaper, but a quiet kernel error in an unusual result would evict.
- **The same margin rule for every feature.** With four standard deviations below the lowest correlation, noise in SmolLM2's input gradients was found in 0, 6 and 564 of 704 results at the three middle
  stages. The limit is now 0.4 of the lowest.
- **The checksum for every codec.** With `int0.5` on 32 channels it is mostly noise. Codecs that `auto` would not select now get only the first row of the table.
- **No probe twice.** An attacker on a slow downlink then had to catch up between its strikes, and left late. Only a probe that it has passed is withheld.
- **Deleting the step's wait for a late probe.** Quiet errors, wrong audits and digests without bytes still need three strikes, so it stays.

## Open

- These get ordinary strikes: a doubled result where honest sizes vary as much, an upload from a few steps ago whose slope is near 1, a hand-off before a restarted verifier has 8 samples,
  anything but zeros and non-finite values in a probe, a task that replaces a late one, a late upload, and an upload beside a wrong hand-off of the same share.
  Next: store the samples with the baselines, learn limits for probes, and normalize the last stage's gradient by its losses.
- A fault that gives the same gross bits on both back ends, and spares the self-test, evicts at once.
- A model tester found three more ways out: corrupt only the channels from 128 on, withhold the last part of an outvoted upload, or send a whole upload late, which gives no strike at all.
- A neighbour that crafts operands within the limits can cause repetitions, until its own third strike. A late upload is not excused.
- Attackers that are a majority of a stage's live voters evict an honest worker for one unusual result, and not in five attempts.
- Stages of two, or of three with one worker absent, are unchanged: one opponent proves nothing, and a neighbour can make an honest result gross.
- No GPU was timed. The worker's memory estimate omits the stored results, which are a fifth of the stored arguments at `int6`, and the verifier's omits a second copy of the checksum's channels for each open attempt.

**Tests.** `tests/testing/test_gross_results.py`, `tests/worker/test_gross_results.py`, and the former expected failures in `test_probation.py` and `test_omitted_probes.py`.

A gross hand-off is now [compared with the true one](gross-results-are-compared-with-true-ones.md), and a gross upload is [withheld](gross-uploads-are-withheld.md). That replaces several of the rules above, and closes most of the open cases.
