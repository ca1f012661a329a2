# A returning worker waited at a verifier with a broken disk

Found by simulator seed 172.

**Symptom.** After an outage of 17 s, an honest worker stayed away for another 24 s. Its stage of three then had one honest worker and one attacker
that withheld its audits, so 30 attempts were refused without a strike.

**Cause.** The join's timeout doubles with each failure, so that no round trip is too long for it. The outage had raised it to 23 s.
The first verifier that the worker then reached could not write its ledger, and held the request for all that time.

**Fix.** The handshake shows the round trip. An enrolled worker then waits for three times the initial timeout at most, and tries another verifier.
A newcomer still waits, because its enrolment needs a ledger record.

**Rejected.** One timeout for each verifier: with 16 of them, a worker on a slow link would fail many more times before any is long enough.
