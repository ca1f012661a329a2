# A late shadow challenge erased the earlier delays

Found by an independent model tester of the fix for [late challenges](shadow-challenges-gave-failures.md), which caused it.

**Symptom.** Attackers delayed audits until their delay bucket was almost full, and then missed the deadline of a shadow challenge. They did so up to 40 times in 55 attempts, without a failure.

**Cause.** That missed deadline was not charged to the `PauseBudget`, but `deactivate_link` still reset `delay_seconds`.

**Fix.** The bucket's content is charged, as at any other missed deadline. The wait for the challenge stays free.
Keeping the content was rejected without a trial: a full bucket would make each later challenge of an honest worker late, so it could pass no shadow share.

**Cost.** An honest worker whose replies did delay steps pays for those delays again, as it did before that fix.

**Test.** `test_p9_late_shadow_challenge_charges_the_earlier_delays`.
In one run on real processes with 10 stages, the last third of the steps kept 94% of the goodput. The tester had measured about 70%, on fewer cores.
