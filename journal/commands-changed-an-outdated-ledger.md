# `evict` and `resume` changed an outdated ledger

Suspected by an independent model tester, and reproduced on real processes.

**Symptom.** All nodes returned with disks from before a revocation. `resume` continued that ledger, and `evict` appended to it, although the operator's directory had proof of the loss.
Both ledgers then had reported records that the other lacked.

**Cause.** Only a request for the status presented the [stored position](two-lost-disks-went-unnoticed.md#the-operators-receipt).

**Fix.** Every change but a pause is preceded by such a request, on which an outdated leader steps down.

**Cost.** One more request, which waits for up to 5 s if no current leader answers. A coordinator that it does not reach within that time is not checked.

**Test.** `test_command_does_not_change_a_ledger_that_lacks_the_position`.
