# A replaced verifier stored steps in the name of its successor

Found by an independent model tester of the core, on real processes.

**Symptom.** A hung machine was replaced, and woke up during the rolling restart. An owner that still had the old address sent its updates there.
Commits named a backup that lacked them, and the loss of the owner's disk left the stage unloadable.

**Cause.** The ledger counted each verifier at its recorded location, but the blob store trusted whoever answered under the name.

**Fix.** Every replacement starts an epoch, which the replaced process never receives. A backup stores blobs only once it has the sender's epoch, and
refuses probes until then. The leader sees a failed link, and selects another backup or relays the link.
Comparing process IDs was rejected, because each restart of a backup would refuse further attempts.
The first fix waited for the sender's number of records. An independent model tester showed that a machine from before a restore has more.
It also closed all connections after one refused probe, which any election can cause. Only a lasting refusal does.

**Cost.** After an election, a backup that lags behind delays its first blob until it has the `Epoch` record.

**Tests.** `tests/verifier/test_replaced_backup.py` and `tests/deployment/test_replaced_verifier.py`.
