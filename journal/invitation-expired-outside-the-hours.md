# An invitation expired while its worker waited for its hours

**Found by** a model tester, on separate processes.

**Symptom.** A volunteer started `stagewise worker --hours 22:00-07:00` by day. At 22:00 the unattended worker exited with "This invitation expired".

**Cause.** A paused worker did not contact the run. Enrolling it at once [raised the quorum](paused-newcomers-raised-the-quorum.md).

| Option, judged by reading | Result |
|---|---|
| Enrol only after the stage's first commit | The invitations of a run that has not begun still expire |
| A ledger record that binds the invitation to the key | The operator sees it, but it needs a leader, and every restore and next phase must carry it |
| **A verifier returns an HMAC of the invitation's ID and the key, which the later `Join` presents** | Chosen. It changes no ledger and no membership, and needs no leader. |

The reservation extends the expiry by two days, for that key. Revocation and single use apply as before. The same request reports an expired, revoked or used invitation at once.

**A fault of the first draft.** The script in the Python client's manual gives a member a new invitation once the old one is `expired`. With a reservation, that member would have had two workers.
A batch with the same label, issued from the expiry on, therefore ends the reservation.

**Cost.** `invitations` shows a reserved invitation as `unused`, and then as `expired`. A rotation of the credentials or a next phase ends its reservation.

**Tests.** `tests/volunteer/test_first_start.py`. In the tester's script, the worker now joins when its hours begin, after the expiry.

**A second model tester** reissued the label of an expired, reserved invitation, and then restored the run or began a next phase. Those ledgers get the later batch only after they enrol workers, so one volunteer had two.
A reservation now names its run and history, and ends with either. Its volunteer then needs a new invitation if the first has expired. `test_reservation_extends_the_expiry_for_one_key_and_a_limited_time` shows it.
The worker [renews it](reservation-was-not-renewed.md) in the new history.
