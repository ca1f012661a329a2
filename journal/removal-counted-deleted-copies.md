# A removal counted copies that had been deleted

Found by a model tester, on release 0.6.0.

**Symptom.** In a paused run, `configure` said "Erase the bundle" after 2 s, although no remaining verifier had the stage. After the deletion, every committed step was lost.
It took either an outage before the pause, or no failure at all: an interrupted `configure` and the documented repetition.

**Cause.** The leader judged the copies by the verifiers' disk listings, which are up to a second old. For a holder whose listing predated its `Assignment`, it fell back
on the holders of the last commit. Such a substitute deletes its copy once the default holders are back, so the fallback was false in exactly the case that it served.

A listing has a second weakness, which no tester had shown: it names files, and says nothing of their content. A remaining verifier with a damaged file of a pinned step
counted as a copy, while the leaving verifier had the only intact one.

| Option | Result |
|---|---|
| Only delete the fallback | Fixes the find. The damaged file still counts. |
| Put the ledger's length into each listing | The same, with one more field. |
| One request for all blobs of a stage | In a training run, each commit replaces a detector state and a route, so the request fails and would start again with the largest files. |
| **The holders hash each blob, one request at a time, after the move** | Chosen. It is the request that a rollback and a pin already use. A blob that a commit replaces is skipped. A new `Assignment` starts the check again. |

The fallback is deleted too, because `status` used it: a holder has "no second copy" until it has listed the stage. A verifier lists its disk at once after an `Assignment`, so that warning lasts one poll.

## The same mistake elsewhere

| Deletion or count | Evidence that it uses |
|---|---|
| A substitute's surplus copies | Both holders hash them, and the placement must be unchanged afterwards. Right. |
| A rollback, and a pin | Both holders hash the step. A rollback repeats that between attempts. Right. |
| Garbage after a gap | Another verifier's set of hashed blobs, at a ledger position that is at least this one's. Right. |
| The set of hashed blobs | **Wrong in the safe direction.** A collection removed every blob that was written during its listing (51 of 200 writes with collections back to back, in a model's review), so the holder hashed it again inside the next step. It now removes only those that it knew before the listing. |

**Cost.** A removal reads every live blob once on both holders. While a holder hashes the current snapshot, that stage's commit waits.

**Tests.** `tests/deployment/test_second_copies.py` (`removal_waits`, on separate processes, with a deleted and a damaged copy), `tests/coordinator/test_copies.py`, and
`written_during_a_collection` in `tests/storage/test_blobs.py`. All three failed before.
