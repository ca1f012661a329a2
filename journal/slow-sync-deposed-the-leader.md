# Slow syncs of a mirror deposed the leader for ever

Found by a model tester of the core. The second symptom was its untested lead.

**Symptom.** With a standby, syncs of 6 s on one of two verifiers gave 0 commits in 130 s, and `status` said "no reply". With one coordinator the run committed.
In virtual time, syncs of 12 s also prevented every election.

**Cause.** A mirror handles requests in order, and replies after its sync. A leader stepped down after 5 s without a majority's replies, and an election waited 10 s for a promise.

**Fix.** `GetDiskDelay` overtakes the other requests, and reports the age of the unfinished disk operation. A coordinator sends it to a mirror whose reply is late. Until that disk counts as hung, after 30 s,
the leader stays and an election keeps waiting. The stall names the disk.

| Rejected | Why |
|---|---|
| Timeouts of 30 s | A leader that can send but not receive would block its standby for that long. |
| No limit while the mirror answers probes | The standby may reach a quorum without the hung disk. |

**Cost.** One small request a second to each late mirror, and none otherwise. An election that needs a hung disk for certainty waits up to 30 s before it turns to its witnesses.

**Tests.** The first three in `tests/storage/test_faulty_syncs.py`.
