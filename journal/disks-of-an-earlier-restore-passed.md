# The disks of an earlier restore passed for current

Suspected by an independent model tester, and reproduced on real processes.

**Symptom.** A run was restored twice. The nodes then returned with their disks of the first restore, and `invitations` listed a revoked invitation as unused.

**Cause.** A restored ledger ignored the operator's position in any other history, because [only clocks may order two restores](restores-were-ordered-by-the-clock.md).

**Fix.** The stored position lists the histories that the operator's commands saw before it. Their ledgers are checked against it. A new restore is not in that list, whatever its clock.

**Cost.** One more field in a position. A restore that no command in that directory has seen is still noticed only by a worker's receipt.

**Test.** `test_disks_of_an_earlier_restore_are_noticed`.
