# After a restore, any key could use an expired invitation with a copied receipt

A stated limit of [the expiry](invitations-in-the-ledger.md#expiry), which a model tester reproduced.

**Symptom.** A worker joined after the backup, and its invitation expired. After the restore, a new key with that worker's receipt enrolled with the invitation.

**Cause.** All workers had the same receipt, so it did not show that the lost history had enrolled this key.

**Fix.** A receipt includes 12 bytes of the hash of its owner's key, and extends an invitation only for that key. Any key can still present it as proof of lost records.
A tag over the key was rejected for that reason. Workers treat receipts as opaque, so the protocol is unchanged.

**Limit.** A receipt from 0.6.0 or earlier names no owner, and counts for any key. Otherwise a restore just after an upgrade would exclude honest workers.

**Cost.** 14 bytes for each receipt, and one HMAC a second for each worker in place of one for all.

**Test.** `test_receipt_extends_an_expired_invitation_only_for_its_owner` in `tests/deployment/test_operator_copies.py`.
