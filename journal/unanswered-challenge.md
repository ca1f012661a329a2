# A withheld answer prevented every strike

Found by independent model testers of verification and of the volunteer's client.

## Symptom

A worker uploaded noise in 100 of 100 attempts, and answered each challenge with a task error. It never got a strike.

## Cause

Audits tested only claims, and claims came from the worker. It saw the sample first, and could withhold any answer that would fail.

## Fix

The payload is the claim. A peer repeats the whole share, and returns the sampled coordinates, peaks and row projections
themselves. `PayloadClaim` compares them with the payload's cells, and a contradiction is an ordinary dispute. A second
repetition adds the whole blocks that a true declaration would have had. The sample is the one that the worker saw, so
withholding gives it no second draw. An honest payload is confirmed, so a disconnection gives no strike. Peers redo the upload in both cases.

A worker could also stay silent until its peers had released the weights of its shadow share. That audit therefore starts once two more
attempts have opened.

| Rejected by analysis | Why |
|---|---|
| A strike for a checksum violation alone | Noise widens the checksum's error, a prefix has none, and no flag may give a first strike. |
| Add up the values of each group's auditor | One false auditor would then frame the worker, and no repetition would measure the rounding errors of the sum. |

## Cost

A worker that is lost between its upload and its answer delays its stage by two repetitions of its share, one after the other.
Since auditors [compare whole uploads](one-forged-block.md), only a prefix needs the second.

## Tests

`test_forged_payload_is_evicted` with `unanswered_challenge`, and `test_true_payload_without_claims_gives_no_strike`.
