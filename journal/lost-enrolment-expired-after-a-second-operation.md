# A worker whose enrolment a restore had discarded was refused as expired

Found by a model tester of the operator's tools, on separate processes.

**Symptom.** A worker joined after a backup, and stayed offline until its invitation had expired. The restored run admitted it, but the next phase and a second restore did not.

**Cause.** Its receipt extended the invitation only if that was valid at the last restored backup. A next phase inherited no such time, and had another key for receipts.

**Fix.** The ledger keeps the time of the earliest restored backup, and a phase inherits it. A phase's verifiers also get the earlier phases' receipt keys, which only extend an invitation or prove a reservation.
A rotation drops them, as it ends all invitations. The keys are not in the inheritance, because a backup must give no access to a run.

Every worker of a next phase has such a receipt, so the extension is now limited to keys that the ledger lacks. It never applies to an invitation that still gives trust, because that was issued after the restore.

**Cost.** A key with a lost enrolment can enrol once with any unused invitation that expired after the earliest backup. A phase that 0.6.0 created lacks the keys and the time.

**Test.** `test_receipt_extends_a_ticket_after_further_restores_and_phases`.
