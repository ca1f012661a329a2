# A waiting `start` started an abandoned phase

**Found by** a model tester, on separate processes.

**Symptom.** While `start second` waited for its coordinator, `init third --abandon-phase` succeeded. Both phases then started with the same workers, and an eviction in one did not hold in the other.

**Cause.** `start` checked for an abandonment once, before its retry loop, and the two commands had no common lock.

**Fix.** Both lock `credentials/` of the ended run's directory, which they [already have to share](copy-of-an-abandoned-phase-started.md#both-commands-use-one-directory).
`start` holds the lock for one try: the check, the request and the marker. `--abandon-phase` holds it from its last check until it has stored the successor. The tester's script now ends with a refusal by `start`, and one started phase.

| Option | Why not |
|---|---|
| Repeat the check, without a lock | The abandonment could still fall between the check and the request. |
| Lock the directory for the whole wait | It would refuse `configure`, and the abandonment of a phase with a wrong address, for a minute. |
| Write the marker before the request | A phase whose coordinator never answered could not be abandoned. |

**Cost.** Each command can wait for the other's request. If the phase has its own addresses, each try also reads the ended run's ledger, for up to 5 s.

**Not covered**, by the code: a coordinator accepts the request, but its reply is lost or `start` is killed before the marker, or the marker is in a copy of the phase's directory.
`--abandon-phase` then noticed the start only if that phase answered with an epoch, until [a later fix](abandonment-missed-a-start-from-a-copy.md).

**Test.** `test_waiting_start_refuses_a_phase_that_is_abandoned_between_its_requests`.
