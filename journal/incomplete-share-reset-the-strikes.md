# An incomplete shadow share reset the consecutive strikes

Found by an independent model tester of the fix for [declined rows](declined-row-ends-a-retest.md), which caused it.

**Symptom.** Two workers doubled their upload in every eighth attempt, and declined one input gradient in all others. They never completed a correct share, but each stayed with 11 strikes.

**Cause.** `ShareAudit.decide_verdict` called `confirm_share` for the remaining microbatches, before `run_share` tested whether the share was complete.

**Fix.** An incomplete shadow share confirms nothing, as before that fix. It can still give a strike.

**Cost.** A faulty device must complete a share to reset its count, as the docs state.

**Test.** `test_p4_shadow_share_with_a_declined_row_does_not_reset_the_consecutive_strikes`.
On real processes, both of the tester's workers now left at their fifth strike.
