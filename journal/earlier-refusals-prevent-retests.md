# An earlier stage's refusals prevent retests (open)

Found by an independent model tester of the fix for [a later stage's refusals](refusals-prevented-retests-of-uploads.md).

**Symptom.** Forgers of uploads had one strike each. Then the verifiers restarted, and all workers of stage 0 declined their results.
The forgers stayed until the runs ended, 30 to 37 attempts later. Without the restart, they left after 8 or 9. Nothing commits in that time.

**Cause.** The operands of shadow shares are only in memory. `create_fallback_sources` needs confirmed inputs, and none arrive.

**Fix.** None was tried. Random inputs and labels could replace them, or the operands could be stored.
Neither is a small change: no baseline describes the results of random inputs, and it is untested whether honest devices agree on them.

**Test.** `test_p4_forger_is_evicted_while_an_earlier_stage_refuses_every_attempt` is expected to fail.
