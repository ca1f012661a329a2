# A revoked worker returned after two restores

Found by a model tester, on separate processes. [The first fix](restore-silently-omitted-a-revocation.md) only printed a warning.

**Symptom.** A worker joined between two backups. After a restore of the earlier one, the operator revoked its invitation to ban it, which is what `restore` advises for an evicted worker
that only an event log names. After a restore of the later backup, `resume` exited with 0 and the worker committed again. `init --keep-workers` did not even warn.

**Cause.** The same revocation can be a ban, or the cleanup of invitations that looked unused. No record says which, and the commands chose the second.

| Option | Result |
|---|---|
| Evict | [Evicts honest workers](later-revocation-evicted-a-restored-worker.md) after `revoke --label`, permanently |
| Treat `revoke ID` as a ban, and `revoke --label` as a cleanup | The documented bot has one label for each person, and a file of IDs is a cleanup too |
| `restore` refuses | `resume` finds such revocations too, in `my-run`, so both would need options for the decision |
| **Record the conflict in the ledger, and refuse to resume** | Chosen |

**Fix.** `restore` and `resume` append the conflicts that their sources show, from one class, `BanUnion`. `resume` and `init --keep-workers` then fail until each such worker is evicted,
or `resume --keep-revoked-workers` has recorded the decision. Because the ledger has the conflict, another operator's `resume` and a third restore see it too.
A restore opens the decided conflicts again, since the operator may have changed their mind in the history in between.

**The same mistake elsewhere.** `restore` skipped a damaged line of an event log without a word, although it stops for any other unreadable source. It now stops, unless the line is the incomplete last one.

**Cost.** A script that resumes after such a pair of restores needs the option. `resume` downloads the state once more if it evicts a worker.

**Tests.** `conflicting_revocation_is_decided` in `tests/deployment/test_later_restores.py`, for each of three sources, and `damaged_event_stops_the_restore` in `tests/deployment/test_restored_history.py`.
