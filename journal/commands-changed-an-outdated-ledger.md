# `evict` and `resume` changed an outdated ledger

Suspected by an independent model tester, and reproduced on real processes.

**Symptom.** All nodes returned with disks from before a revocation. `resume` continued that ledger, and `evict` appended to it, although the operator's directory had proof of the loss.
Both ledgers then had reported records that the other lacked.

**Cause.** Only a request for the status presented the [stored position](two-lost-disks-went-unnoticed.md#the-operators-receipt).

**Fix.** Every change but a pause is preceded by such a request on its own connection, on which an outdated leader steps down.
The first fix used a separate request with a timeout of 5 s. An independent model tester paused the leader for 8 s, and the eviction then passed unchecked.

**Cost.** The request waits for up to 1 s if the leader has no lease.

**Test.** `test_command_does_not_change_a_ledger_that_lacks_the_position`.
