# An earlier stage's refusals prevented retests

Found by an independent model tester of the fix for [a later stage's refusals](refusals-prevented-retests-of-uploads.md).

**Symptom.** Forgers of uploads had one strike each. Then the verifiers restarted, and all workers of stage 0 declined their results.
The forgers stayed until the runs ended, 30 to 37 attempts later. Without the restart, they left after 8 or 9. Nothing commits in that time.

**Cause.** The operands of shadow shares are only in memory. `create_fallback_sources` needs confirmed inputs, and none arrive.

**Fix.** If an attempt leaves the stage without operands, and a connected worker has an open strike, the verifier draws random inputs and labels.
No worker has chosen them, so they count as confirmed. No baseline describes their results, so only the gate inspects those. The checksum and
the audits hold for any operands, and a dispute measures how well float32 determines the result. The first confirmed inputs replace them.
On real processes, the forgers of a middle and of the last stage got their fifth strikes in the ninth attempt. Before, they remained after 35 refusals.

Storing the operands was rejected without a trial: it needs a new format, and up to 512 MB for each 7B stage.

**Cost.** Shadow shares and their audits now run during such a stall. A fault or an attack that depends on real data can pass them.
Honest devices were compared on random inputs only with small models on CPUs.

**Tests.** `an_earlier_stage_refuses` and the two `random_inputs` tests in `tests/testing/test_omitted_retests.py`.
