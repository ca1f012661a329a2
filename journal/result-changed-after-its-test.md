# A result that changed after its test evicted an honest worker

**Found by** a model reviewer, by reading. The harness reproduces it with one payload that becomes zeros after the worker's test (`fault_in_most_tokens`), for activations, losses, input gradients and uploads.
Release 0.6.0 gave one strike for that.

**Cause.** A final strike assumes that the worker has tested the bytes that arrive. Between its test and its socket they are in host memory: a hand-off through its compression and the send queue, and an upload for its whole transfer.
Two rules guessed at the size of a fault there, and evicted above a quarter of the tokens or bytes. One zeroed page can hold more than a quarter of a short hand-off.

**Fix.** The verifier evicts at once only for bytes that the worker has provably tested.

- The worker hashes each hand-off before its test, and its reply has 8 bytes of a hash of those digests. The verifier or relay compares them on arrival. A mismatch is a malformed reply: no result of it is used, and the strike is an ordinary one.
- An upload already had such a digest. Bytes that contradict it now give only their ordinary strike. The samples that peers sent of such an upload, and their vote, are deleted.

A change before the hash is seen by the test, and a change after it by the verifier, so no window remains for one change.

The checksum had been [rejected](flipped-bit-in-a-gross-result.md#rejected), because an attacker would send a wrong one. That overlooked what the attacker loses: its tensor then never enters the flow.
It could always get that outcome, one ordinary strike, with a payload of the wrong size.

**Non-finite results.** A fault that spares the self-test and overflows on both back ends gives the same result twice, the empty payload, which evicted too.
The same argument applies: that payload is never used. It now gives an ordinary strike, as in 0.6.0. Non-finite bytes, which the honest program never sends, still evict at once.

**Cost.**

- A reply grows by 10 bytes, and a worker hashes each hand-off once: 0.5 ms for 1.6 MB on one core. The verifier already did.
- An attacker that sends one upload of noise with the true digest, and then stops, now keeps one strike and stays (`one_gross_result_with_the_true_digest`). No fix exists: an honest worker whose stored upload is overwritten sends the same messages.
  If it continues, its third strike evicts it (`contradict_their_hashes`). It could already stay by omitting the last part.

## Measurements

On separate processes, with 3 stages of 4 workers for 14 steps, one worker's activation and another's upload became zeros after their tests. Each kept working with one strike.
A third worker sent noise with a matching checksum, and was evicted in that step. That is one run.

The trials of device faults (`python -m benchmarks.faults.device_faults`) alter computations and arrays, and not encoded results, so they only show that nothing has regressed.
The first two rows ran before the rule on empty payloads, which can only lower the last column.

| Faults | With an effect | Wrong result sent | Evicted at once |
|---|--:|--:|--:|
| The six `DEVICE_FAULTS` and one bit of any array, after a strike | 3,150 | 0 | 0 |
| The same without a strike | 3,150 | 2,248 | 0 |
| Zero, constant, noisy, stale and doubled activations and uploads, without a strike | 1,000 | 818 | 0 |
| The same error on both back ends, for 10% or 50% of the data, without a strike | 200 | 194 | 0 |

## Rejected

| Option | Why |
|---|---|
| Check the digest again just before sending | The send queue follows that check, and a slow uplink holds a part there for long. Auditors can also send an upload's last part, so the worker cannot check only there |
| A checksum for each part of an upload | It keeps the final strike only for an attacker that volunteers true checksums, and adds a pass over every upload on both sides |
| Never send a gross hand-off, and report a task error | Honest results are gross too, and all are once a model diverges. Each would be a failure, which a hostile neighbour can cause |
| Send it with a flag, and treat it as a late reply | It would close the case below, because a peer's result is then used. It needs a new path through the scheduling, for batches and for stages of one worker, and was not built |
| Repeat it on the CPU | No single device fault would reach both computations, but a GPU worker would need host memory for its prepared stage |

## Open

- **The same finite, gross hand-off on both back ends** still evicts at once (`equal_gross_fault_on_both_back_ends[0]`). The fault must hit the pass, spare the self-test, and hit the repetition with an identical result, so it depends on the data or the shape.
  Zeros from a bad region of device memory could do that. Uploads are not affected, since a gross one is withheld.
- Three late evictions were examined again, by reading, and have no small fix:

| Test | Obstacle |
|---|---|
| `incomplete_upload_of_noise` | No digest covers a part alone, so it may have changed after the test, as above |
| `upload_after_its_attempt` | The test needs the share's hand-offs. Fetching them whenever an upload is overdue puts the traffic on the verifier that relays exist to remove |
| `noise_in_the_later_channels` | The reference of an end stage is its embedding or head. All channels are a copy of that table for each open attempt, and an attacker avoids any public subset |

**Tests.** `fault_in_most_tokens`, `contradict_their_hashes` and `both_back_ends` in `tests/testing/test_gross_results.py`. `one_false_sample` was deleted with the samples.

`fails_a_task_after_each_probe` then failed in seed 2, because its attacker, on the stage's slowest downlink, got only probes and never attacked. We did not establish which change had moved that draw.
The test now needs an eviction in each of the first 12 seeds with an attack.
