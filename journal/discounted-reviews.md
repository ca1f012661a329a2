# A hostile third starved a stage's honest workers

Found by an independent model tester of the verification, on real processes. After one attack, no honest worker of the stage contributed again, and its false reviewers got no strike.

**Cause.** Allies at the next stage sent gradients just below 2²⁴, which gave an honest quorum violations. Disputes then counted only the other reviewers,
most of them hostile. No honest share was confirmed any more, and only a confirmed share clears a violation.

**Fix.** Unless the other reviewers decide the dispute by a quorum, all reviews count toward the confirmation, and nobody is blamed. The next honest share
clears the violation. In 4 of 4 tries of the tester's script, the false reviewers got strikes.

Recording violations only on confirmed operands was rejected. It comes too late to protect one honest worker from three attackers, and an outdated baseline gives honest violations too.

**Cost.** Until the violations are cleared, each dispute goes to all workers, and can end without a strike. In two harness runs with such allies, gross attackers still left after 9 attempts.
Allies that took turns [delayed that further](framed-violating-quorum.md).

**Test.** `test_false_reviewers_cannot_keep_an_honest_quorum_from_clearing_its_violations`.
