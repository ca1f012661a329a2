# A delayed copy of `pause` or `rollback` applied a second time

Suspected by an independent model tester, and reproduced on real processes with a proxy.

**Symptom.** The network delayed the standby's copy of a command until that standby led. A confirmed `pause` then undid a later confirmed `resume`,
and a confirmed `rollback` deleted the steps that had been committed since. A `pause` that had timed out also undid a later `resume` at the same leader.

**Cause.** A command sends its request to every coordinator, and ends with the first confirmation. Nothing told a coordinator how old a request was.
A closed connection withdraws a rollback, but the end of the stream can be delayed too.

**Fix.** A command sends `GetStatus` on each connection, and its change only after the reply. So the first request arrives while the command runs.
A coordinator refuses a change if that first request preceded its term. It also refuses a pause, resume or rollback whose first request
preceded that of another one of its kind. Evictions and revocations commute, and settings have a revision, so they need only the first rule.

**Rejected.** The time of the connection's start does not work, because the end of a TLS 1.3 handshake travels with the request. A timestamp needs synchronized clocks.

**A remaining window.** An independent model tester held the bytes between the first request and an eviction, and delivered them after a current `status` without a pending change.
The leader cannot know of such a change, and a `status` that outdated it would let any monitoring fail commands. It closes a silent connection after 30 s,
so the message of an interrupted command now says to wait a minute. That text has no test, and the tester's script does not wait.

**Cost.** One more round trip for each change. A command that crosses an election, or a later command of its kind, must be repeated.
The messages are unchanged, and the commands of 0.4.0 stay unprotected.

**Tests.** `tests/coordinator/test_delayed_commands.py`.
