# `--abandon-phase` missed a start from a copy

**Found by** a model tester, on separate processes.

**Symptom.** `start` ran from a copy of a phase's directory while its coordinator was up and its verifiers were not. `init third --abandon-phase` then succeeded.
Both phases started with the same workers, and an eviction in one did not hold in the other.

**Cause.** `start` marked only its own directory, and `--abandon-phase` took a coordinator without an epoch for one without a ledger.

**Fix.** Under their [common lock](waiting-start-forked-an-abandoned-phase.md), `start` writes the empty file `started-RUN_ID` into the ended run's directory, and `--abandon-phase` refuses that run ID.
It also refuses if the phase's coordinator reports a record, which covers a `start` that was killed or lost its reply. The tester's script now ends with that command's refusal.

| Option | Why not |
|---|---|
| Only ask the coordinator | It may be down, and the phase's original directory may be gone. |
| A field in `successor.json` | It changes a stored format, and a repeated `init` rewrites that file. |
| Count the first record in `detect_start` | It would also change `configure` and `invitations` in a copy. |

**Cost.** One more status request in each check, for up to 5 s. Deleting a started phase's directory no longer lets `--abandon-phase` replace that phase.

**Not covered**, by the code: `start` leaves no marker although a coordinator has stored the first record, and `--abandon-phase` cannot ask that coordinator either.

**Test.** `test_phase_that_a_copy_has_started_is_not_abandoned_before_its_first_epoch`.
