# A silent outage stays in the delay sums (open)

**Found by** a model tester of [the rule on outages](shared-outages-gave-long-backoffs.md), on separate processes. 7 of a stage's 10 honest workers were paused for 8 s, three times. In 3 of 3 runs, some then had long backoffs, up to 240 remaining attempts. It costs only work and time.

**Cause.** `can_replace` lets the verifier abandon only half of the links. The others add the whole outage to `delay_seconds` when they reply, and `_check_delay_sum` fails them in a later attempt, whose window has no outage.

**Not fixed.** Clearing the sums when the outage is recognized is too early, because the delay is added with the reply. The pending requests would need a mark. That changes the scheduling of every run in which most of a stage is late, and there was no time to test it before the release. No fix was tried.

**Test.** `test_silent_outage_gives_no_backoff_through_the_delay_sum`, an expected failure. Five of seven silent workers are excused, and the other two are failed for 4.5 s of delay.
