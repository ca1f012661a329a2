# With a violation, fewer reviewers than a quorum outvoted honest workers

One independent model tester of verification suspected it, and another showed it on real processes.

**Symptom.** Three colluders of 9, with 5 honest workers paused, got the remaining honest worker evicted, and then committed steps
alone. Three of 30 gave honest reviewers 6 strikes without any fault, by sending zeros just before their peers released the weights.

**Cause.** So that a stage of two workers can evict a gross attacker, a violation replaced the missing reviewers of a dispute. That
applied whenever few had answered, in a stage of any size, and their majority could outvote reviewers as well as the claimant.

**Fix.** It applies only to a stage of at most two members, and to a single review, so only the claimant can lose.

**Cost.** A gross attacker gets no strike while fewer than a quorum of its peers answer. Its results are still dropped.

**Test.** `test_hostile_reviewers_do_not_outvote_a_violation_if_the_others_decline` and
`test_few_reviewers_of_a_violation_outvote_no_honest_reviewer`.
