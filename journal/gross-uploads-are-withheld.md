# A gross upload evicts without a vote

**Found by** model testers, and by the trials of device faults. Six expected failures had one cause: an eviction for a gross upload needed a quorum's vote on the whole, timely upload.

| Test | Symptom |
|---|---|
| `fault_on_both_back_ends` | The true upload was gross, and had one small error on both back ends. The honest worker was evicted |
| `undelivered_upload[late]` | No peer repeats a late upload in its format, so it got no strike |
| `undelivered_upload[incomplete]` | Zeros without their last part got one strike |
| `stops_after_one_gross_result` | Noise with the true digest got one strike |
| `consistent_forger`, `two_peers_is_slowed` | One honest peer outvotes nobody |

**Cause.** The honest program sent a gross upload once the reference back end had reproduced it. So only a vote could tell it from an attacker's, and the vote could not tell a small error from a forgery.

**Fix.** The honest program never sends the first part of a gross upload. It replies with the digest alone, and the verifier fetches the bytes once peers have confirmed it.
A withheld upload that they outvote gives an ordinary strike. A gross upload that was *not* withheld comes from a changed program, whatever anybody else says. The verifier tests each one that is late or not confirmed.

- Both sides must test the same bytes. The request has a digest of the verifier's hand-offs and public channels of the weights, and a worker whose own differ withholds the upload.
  That replaces the exemptions for an upload after a takeover, and beside a wrong hand-off.
- The fit must not depend on the machine. A neighbour's terms that cancel could make it so in float32, so the public test sums the hand-offs in float64. We found that by reading.
- An upload that contradicts its digest may have changed after the test, and one bit can change every scale. Peers then repeat it, and return 1,024 of its bytes at a secret offset. It evicts if most of them differ from it in over a quarter.
- An incomplete upload evicts if it has the digest of zeros.
- Withholding delays the transfer until the vote has ended. If the bytes then turn out not to be gross, the worker gets a failure.

A review found [five ways](upload-test-differed-between-machines.md) in which the two tests could still differ.

**Cost.** A request grows by 34 bytes. The worker hashes the public channels and its share's hand-offs for each upload, and the verifier hashes those channels once in each attempt; see the [measurements](gross-results-are-compared-with-true-ones.md#measurements).
A gross upload is repeated on the usual back end, and no longer on the reference back end, which took 7 times as long. The test is now a part of the protocol: a change of it needs a new `PROTOCOL_VERSION`.

A stage of only attackers that do not confirm each other's noise now loses them, and stalls for lack of workers. Three tests of such stages switch the final strikes off, to keep their subject.

## Rejected

| Option | Why |
|---|---|
| Fetch the true upload and compare, as for hand-offs | Auditors keep no upload in `int8` or a float codec, and it helps neither with late uploads nor with one peer |
| Collect a quorum's digests whenever an upload is late | Ten more audits of a share for each late honest worker |
| Report a task error for a gross upload | A neighbour could give honest workers failures |
| Also test the uploads that a quorum has confirmed | It would evict colluding majorities, until they withhold. But each honest upload with a violation would then rely on the two tests' agreement alone |
| Complete a partial upload with the true bytes, and test that | The checksum's terms cancel between the matrices, so a part of an upload that passes can be gross |

## Open

- **An incomplete upload of noise** gets one strike (`incomplete_upload_of_noise`). An honest worker with a fault that the checksum does not see, followed by a disconnection, sends a first part that looks the same, and the same wrong digest.
  The checksum needs bytes from every matrix, so an attacker can always omit one that it needs.
- **A wrong digest without bytes** gets one strike, because the honest program sends that after a small error in a gross upload. No tensor reaches the verifier.
- With relays, a late upload is not tested once its attempt has ended, because the hand-offs are gone.

**Tests.** Those in the table, `gross_uploads_are_committed`, `withheld_without_cause`, and `upload_is_withheld_unless` in `tests/worker/test_gross_results.py`.
