# An evicted suspect completed a step's quorum

An independent model tester of the run's history found it. With exactly a quorum live, the operator evicted a suspect
after its stage's last round. The step committed with one worker too few.

**Cause.** Suspects counted toward the quorum, but a commit omitted an evicted suspect from its auditors, so the ledger's
rule did not see it.

**Fix.** A commit names every reviewer on whom a confirmation or the quorum relies, including suspects.

**Test.** `test_evicted_suspect_completes_no_quorum` in `tests/testing/test_eviction_records.py`.

**Cost.** The eviction of a suspect can refuse the open attempts that it audited.
