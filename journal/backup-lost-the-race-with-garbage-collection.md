# `backup` of a fast run failed on a distant link

Found by an independent model tester of the operator's history, with proxies that add 200 ms or more to a round trip.

**Symptom.** At about 10 steps/s, `backup` of a healthy run ended with "no reachable verifier has an intact copy of blob ...".

**Cause.** The command read the ledger, and leased that state's blobs about five round trips later. Each attempt replaces the detector blobs, and
verifiers collect garbage every second, so all five tries lost the same race.

**Fix.** After a failed try, the command first takes a lease that suspends garbage collection on the running verifiers, and then reads the ledger.
The lease of the state's blobs has the same ID, and ends the suspension.

**Rejected.** A lease in `GetLedgerState` covers only the verifier that answers, which need not hold every stage. A delay before each deletion costs
disk space in every run, and fails at some longer round trip.

**Cost.** `LeaseBlobs` has a new optional field. On such a link, the first try still fails: a backup took 25 s at 300 ms, and 110 s at 1 s.
If the command ends during the suspension, garbage stays for up to 60 s. A read of the ledger that takes longer than that still loses the race.

**Test.** `test_backup_succeeds_if_garbage_collection_precedes_every_lease`.
