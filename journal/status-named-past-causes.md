# `status` named a past cause, and omitted what it did not depend on

Model testers found these at release 0.6.0, on separate processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a verifier's restart, `status` called it unreachable for the whole first step, which is minutes at 7B | The last refusal's cause stayed until the next commit. A failover appended a suffix to it, and a restart did not | Both replace the cause. While the fault lasts, the unready stages name it anyway, from the present reports | `test_restarted_verifier_is_not_reported_as_unreachable` |
| "Needs 2 to commit", while one trusted worker committed alone | The warning knew only the quorum | It says that the stage relies on a trusted worker | `test_stage_that_commits_with_a_trusted_worker_reports_no_higher_need` |
| After a rotation, no warning named a standby coordinator or a relay with the old credentials. The next failure of the leader then left none | The leader calls neither | The command dials them itself, in a run that has had a rotation | `test_status_names_a_relay_that_has_missed_a_rotation`; the tester's script for the standby |
| A paused run had a falling positive goodput | A pause counted as an overdue step | It is 0 | `test_goodput_falls_while_no_step_commits` |

**Rejected:** rewriting every refusal that a connection error caused, as soon as all verifiers answer. If such errors recur while the polls succeed, as when large packets are dropped, their text is the only hint.

**Cost.** After a rotation or a new phase, `status` makes one more handshake with each standby and relay, in parallel, and waits up to 5 s for a frozen one. The refusal's full cause remains in the ledger and the event log.
