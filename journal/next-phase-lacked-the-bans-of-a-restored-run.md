# A next phase lacked the bans that the restore of an ended run had missed

Found by a model tester of the operator's tools, on separate processes.

**Symptom.** A run was backed up, evicted a worker, and handed over to a phase that never started. Its disks were lost, and it was restored on a machine without `my-run`, with that phase as `--evictions-from`.
After `init --abandon-phase`, the evicted worker contributed to 75 of the new phase's 106 steps, although both directories had its eviction.

**Cause.** There were two.

- `restore` opened `predecessor.json` to see that the run had ended, and did not read its bans.
- `resume` and a hand-over repeat the bans of `my-run` as records. An ended run accepts none, so a second hand-over skipped that, and copied the ledger alone.

**Fix.** An inheritance is a source of bans like any other (`inherited_bans.py`).

- `restore` reads that of each later phase. A damaged one stops it, like other unreadable evidence.
- A hand-over from a restored run applies the missing bans to its own copy of the state. It takes them from `my-run`, from the abandoned phase, and from its own earlier inheritance.
  The last case was found by reading: `init --add-verifier` on the unstarted phase repeats the hand-over, and replaced a complete inheritance with the restored ledger's.
- An abandoned phase keeps its inheritance in a field that `start` ignores. Otherwise an interrupted `--abandon-phase` would delete the only record.
- Each hand-over stores the run's bans in `my-run`, including the detector's evictions that no `status` has seen.

Letting an ended run accept bans was rejected: `evict` would then succeed on a run whose workers are elsewhere.

**A lead of the same code.** A phase that followed a trial copy ended the original in `restore --evictions-from`. `predecessor.json` now names the copy. Its bans still apply, because the operator has named it.

**Cost.** None in a run that was never restored. If no inheritance survives, a revocation that conflicts with an enrolment gives only a warning, because `resume` cannot decide it.

**Tests.** `tests/deployment/test_inherited_bans.py`, and `abandon_next_phase` in the model of the operator's procedures.

**The fix evicted an honest worker.** A second model tester revoked an invitation that only looked unused after a restore, handed the run over, and restored the later backup.
The inherited revocation had no history, so it counted as a ban that preceded the enrolment. The inheritance now records its ledger's history, and the case is a conflict for the operator, as it is without a hand-over.
`test_inherited_revocation_keeps_the_history_that_made_it` shows it, and the tester's script passes.
