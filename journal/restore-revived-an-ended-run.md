# The restore of an ended phase forgot its successor's evictions

Found by a model tester.

**Symptom.** After a next phase had trained and evicted a worker, the restore of the earlier phase printed no warning. The evicted worker was active again,
and the honest ones refused the restored nodes, because they knew the successor's credentials.

**Cause.** `Restore` cleared the `Succession` record, and the sources of another run ID were dropped, even explicit ones.

**Fix.** An ended run stays ended. `restore` repeats the record from the backup, a later ledger or the operator's `successor.json`, and names `init --workers-from`.
If only the operator's directory on another machine knows of the end, `resume` refuses. The bans of later phases are carried over, which matters for a trial copy: that one does train on.

Continuing the earlier phase with a later generation of credentials was rejected. The successor may still run, and two runs would then share one set of workers and not their evictions.

**Cost.** A restore is no way back to the optimizer state of an ended deployment, except in a local copy. It only worked for workers that had never met the successor.

**Test.** `test_ended_run_stays_ended_and_gets_the_evictions_of_its_successor`.
