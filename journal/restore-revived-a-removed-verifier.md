# A restore ignored an accepted removal behind one router

Found by a model tester, on real processes. The fix in [restores-dropped-to-one-machine.md](restores-dropped-to-one-machine.md) caused it.

**Symptom.** The two remaining verifiers were two machines with one public address. The restored run waited for the removed and erased verifier.

**Cause.** `members.json` can stem from a run file of release 0.6.0 with a refused removal, so the restore judged each removal again. It counted equal hosts as one machine, even against recorded machine IDs.

**Fix.** The file says whether a ledger gave its content, and the restore then applies it as it is. Otherwise, a host counts only if a verifier at that host has no recorded IDs.
The second change alone would fail for a machine that was added after the backup.

**Cost.** One optional field in `members.json`.

**Tests.** `test_restore_applies_an_accepted_removal_whatever_the_hosts`, `test_unconfirmed_removal_applies_only_if_a_leader_could_accept_it`.
