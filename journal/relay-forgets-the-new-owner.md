# A relay forgot the new owner that it had just found

**Found by** `test_relays_stay_with_a_blocked_verifier_and_leave_a_replaced_one`, once more auditors had changed the course of its seed.

**Symptom.** After a verifier's power loss, its relay was unused for over 12 s.

**Cause.** The relay learned the new owner, closed its connection, and then dialled a random verifier. That could be the dead one, at 4.5 s each time.

**Fix.** It dials the owner that it was told of. There is no cost. The same test shows it, unchanged.
