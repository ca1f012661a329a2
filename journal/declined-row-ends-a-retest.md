# A declined row ends a retest (open)

Found by an independent model tester of the verification code.

**Symptom.** Workers doubled a gradient, and returned an empty payload for one microbatch of each share. Five of eight remained after 80 steps, with one strike. Without the empty payload, all left within 13 attempts.

**Cause.** By the code, `ShadowShares._request_results` stops after one declined row, so the gradient is never requested.

**Fix.** None was tried.

**Test.** `test_p4_attacker_that_declines_one_row_is_evicted` is expected to fail.
