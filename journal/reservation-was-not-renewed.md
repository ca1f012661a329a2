# A paused worker did not renew its reservation

**Found by** a model tester, on separate processes. Another one read the second case in the code.

**Symptom.** A worker [reserved its invitation](invitation-expired-outside-the-hours.md), and the operator restored the run before the expiry. When its hours began, the worker exited with "This invitation expired".
A worker that started inside its hours, and could not join before they ended, reserved nothing.

**Cause.** A reservation is valid in one history, and the worker asked only if it had none and had started in a pause.

**Fix.** A worker that no verifier has admitted asks every 5 minutes of any pause, and presents the reservation that it has. The verifier applies the expiry rule of `Join` to it.

| Detail | Why |
|---|---|
| Only a verifier with the current ledger and a live leader renews | An old or empty disk would replace a valid reservation with one of another history, or call it expired |
| A renewal does not test the device again | Another program may have filled the GPU, and the failed test would end the worker |
| Rejected: reserve when the node drains | Ctrl-C drains too, and would wait up to 10 s for a run that does not answer |

**Cost.** One connection to each entry point every 5 minutes, until the worker first joins.

**What remains, on purpose.** A restore or a next phase after the invitation's own expiry, or in the last 5 minutes before it, ends the reservation. The new ledger may lack the invitation that has replaced it.

**Tests.** `test_reservation_is_repeated_and_renewed_during_the_pause` replaces a test of the retry alone, whose node was a stub. `test_only_a_current_ledger_renews_a_reservation` has the verifier's part.
The tester's script now passes.
