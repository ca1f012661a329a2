# Worker and verifier could disagree on a gross upload

**Found by** a model reviewer of the [eviction without a vote](gross-uploads-are-withheld.md). That eviction is safe only if both sides run the same test on the same bytes. Five cases broke that.

| Case | Shown by | Fix |
|---|---|---|
| A neighbour's operands make the fit depend on the BLAS kernels | The sweep below | The upload's side is summed in float64 too, and a standard error above 100 is gross, so the worker withholds that upload |
| One bit flips in the verifier's copy of the weights, and an honest worker is late | Eviction in the harness | The verifier hashes the copy again after its test |
| One token of a stored hand-off changes in the verifier or a relay, and an honest worker is late | Eviction in the harness, without a relay | The claim keeps the request's test digest, and the verifier derives it again from the bytes that it has tested |
| One bit flips in the worker's copy of the codec's seed. It decodes its own upload correctly, and the verifier gets noise | Reading | The test digest covers the codec and the seed |
| A few words change after the worker's test, and the only peer that returns a sample lies | Eviction in the harness | The opponents must be a quorum, and at least two. Twice a quorum less one are asked |

If the verifier's bytes differ, the upload gives neither an eviction nor a failure.

## The sweep

An honest middle stage computed uploads for crafted operands: scales from 1e-18 to 1e9, cancelling microbatches, equal tokens, one token or channel, and spikes, with equal and with unequal gains.
Each upload was tested with three OpenBLAS kernels (`OPENBLAS_CORETYPE` of Nehalem, Haswell and SkylakeX). That gave 4,142 finite fits.

| Largest difference between the kernels | Before | After |
|---|--:|--:|
| Among the fits that are at most 1 beyond a threshold | 0.027 | 7e-13 |

The verifier's tolerance is 0.01. No sampled fit had its threshold inside such a difference, but a neighbour can search for one. All large differences had float32 hand-offs and a standard error above 1e11.
Fits far beyond the thresholds still differ by more than the tolerance in float64, so the limit on the standard error is needed too. This is a measurement, and no proof.

## Rejected

| Option | Why |
|---|---|
| Require the vote again | It reopens six bugs, one of which evicts an honest worker |
| A limit of 1 on the standard error | Tried first. With float32 hand-offs, inputs of only 10 times the usual size exceed it, while their fit is stable |
| A bit-exact fit | It needs an eigendecomposition, a cosine and matrix products with a fixed order of operations |

## Examined without a change

- **Withholding** stalls no step. The upload gets the usual vote and then a transfer with the usual deadlines. Without a cause, it gives a failure.
- **An auditor that ignores `Audit.byte_selection`** costs at most one deadline, and the next one is asked. Each such request follows a strike. No step waits for an upload's samples.
- **A GPU worker** has the same test digest. It hashes encoded payloads and a C-ordered host copy of the same weights, and decodes on the CPU. That is from reading, and no GPU ran it.

**Cost.** For a layer of 18 million parameters, the test takes 40 ms of one core in float64 and 29 ms in float32 (medians of 5).
A verifier hashes the share's hand-offs and the public channels again for each late, unconfirmed or withheld upload. In a stage of two, bytes that contradict their digest give only an ordinary strike.

**Tests.** `crafted_operands_make_its_fit_imprecise`, `memory_fault_of_a_trusted_node`, `upload_is_withheld_unless[seed]` and `one_false_sample`.
