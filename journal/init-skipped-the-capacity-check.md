# Settings from a run file skipped the capacity check

Found by an independent model tester.

**Symptom.** A repeated `init` and a restart applied `storage.checkpoint_count = 5000` on disks of 200 MB, which `configure` refuses.

**Cause.** A new leader recorded its file's settings before any verifier had reported its capacity.

**Fix.** If a stage's footprint grows, the leader keeps the ledger's settings until every holder of a stage has reported a capacity that passes the check of `configure`.
During a shortage, `status` gives the cause, and `local` exits with it. A check in `init` was rejected, because the nodes may be stopped.

**The first fix failed.** It decided once, at the start of a term, and called the settings refused. An independent model tester of the operator's tools found three faults:

- `status` still showed the file's step count and learning rate. It now shows those in force.
- The next leader applied the refused settings while the small verifier was down. A durable refusal was rejected: it needs a revision that the operator's
  directory does not know, so a corrected `init` would be ignored. The settings are now a standing request, which applies once that verifier's stages have moved, and the warning says so.
- The file's data revision applied although the warning said that its changes do not. It still does, because it is part of the `Epoch` record, which precedes all reports.
  The warning and the manual now say so. The tester's scripts for this fault and the previous one expect a refusal, and still exit with 1.

**A tester of the second fix found two gaps.** Without a leader, `status` still showed the file's values. It now shows the ledger's, and lists the file's changes as warnings.
And `configure` ended at the waiting settings before it added a verifier, which is one remedy. It now adds the verifiers first in that state.
A coordinator that has not yet heard from the holders still reports its file's step count, because `local` would otherwise take the run for finished.

**A third tester found that this addition skipped the check.** It begins a term, in which `configure` passed because no capacity was known yet, in 5 of 6 runs at a round trip of 250 ms.
`configure` now waits for the holders' reports too. The early addition also blocked a `--set` that withdrew the settings, so it applies only without `--set`.

**Cost.** One step can use the earlier settings, if a backup reports its capacity late. `configure` refuses larger settings if a holder has not reported to the leader within 30 s.

**Tests.** `tests/deployment/test_settings_capacity.py` and `tests/coordinator/test_unknown_capacity.py`.
