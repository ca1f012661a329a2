# A replaced verifier answered alone for the run

Found by an independent model tester of the ledger.

**Symptom.** With two verifiers and an outdated run file, a command took the ledger of a replaced verifier for the last one, if no other node answered.

**Cause.** One of two verifiers is in every quorum, but only by its name. The same holds for two of four, of which one is replaced and the other cut off.

**Fix.** A replacement needs a quorum, so it cannot bypass one. If fewer verifiers answer, a coordinator on another machine than theirs must answer too.
One on their machine does not count, because it may have been replaced with them.

**Cost.** The survivor of a lost machine looks the same. If that machine had the only coordinator and one of two verifiers, `export` and `backup`
need `--allow-outdated` until it is replaced. A standby that is cut off together with the replaced verifier would still vouch for it.

**Tests.** The last two in `tests/deployment/test_quorum_read.py`, and `test_coordinator_shows_that_the_running_verifiers_are_outdated`.
