# A stage of only attackers committed now and then

Found by `test_stage_with_only_attackers_commits_nothing`, which failed in 2 of its 12 cases in one run. Its attackers do not confirm each
other on purpose, so these were faults beyond [the open one](stage-of-only-attackers.md).

| Cause | Fix | Test |
|---|---|---|
| An upload skipped its checksum after an honest one had passed, and noisy reviews passed its noise off as rounding. | It gets its checksum if no review is within 2%, or if its worker has a recent violation. | `test_upload_that_no_review_repeats_does_not_skip_its_checksum` |
| A stale reviewer happened to return the claimant's stale losses. The two won the dispute, although all perturbed repetitions contradicted them. | No majority confirms a hand-off that is uncertain by over 2%. | `test_majority_does_not_confirm_a_hand_off_that_its_own_repetitions_contradict` |
| A refused step repeats its samples, so each refusal was a free try at such an agreement with a single auditor. | Each refusal with failed results adds an auditor at that stage, up to a quorum, until the next step. | `test_step_gets_another_auditor_after_a_refusal_for_wrong_results` |

With stale losses, 1 of 40 harness runs of 25 attempts committed before the second fix, and another seed of those 40 before the third.
The third did nothing at first, because the remaining peer was in backoff and so was not drawn.

**Cost.** A step after a refusal has more auditors, and can wait for a slow one.

## Three attackers among four workers

`test_second_honest_worker_ends_the_stall_of_three_attackers_among_four` failed for 6 of 10 other seeds, for two reasons. `status` showed a refusal's cause without
its explanation while that refusal's audits ran. It keeps the previous cause until then. And the attack began within open attempts, where three of four
outvote true results before anyone has a violation. Nothing can prevent that, so the attack begins with a later step.
