# Wrong known losses gave no strike

Found by an independent model tester of the verification, on real processes.

**Symptom.** A worker of the last stage sent zeros for the test input only, 30 times in 56 attempts, and got no strike. Nothing wrong was committed, but each such reply adds a round trip to its step.

**Cause.** The wrong answers were discarded once another worker was right.

**Fix.** Such a worker gets the input again. If it is wrong twice, peers repeat the task, and the usual dispute decides the strike, whose check is `known_losses`.
While that is a suspect's last strike, its shadow shares begin with the test input, and it is the first contributor to be asked.
On real processes, the same attacker got strikes in five alternate attempts and was evicted.

A tester of this fix failed the repetition with a task error, 33 times without a strike. Without a second answer, the first is now disputed.

**Rejected.** A strike on the verifier's comparison alone: extreme weights make the expected losses wrong for honest workers.
A failure evicts nobody. A dispute of the first answer would give a strike for a device fault in one task that no step uses.

**Cost.** A wrong answer adds a repetition and a dispute to its step. A worker that is right whenever it is asked again gets no strike, like other intermittent attackers.

**Tests.** `test_p4_worker_that_alters_only_the_known_losses_is_evicted` and `test_p9_one_wrong_answer_gives_no_strike`.
