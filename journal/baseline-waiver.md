# Only a rollback ended a stall on honest results

**Found by** `clean_stress.py` and a model tester; see [An honest change of gain stalled the run](honest-change-of-gain.md).

**Symptom.** After a sudden honest change of the losses or of a gain, every attempt was refused. A rollback lost all steps since the last retained one, and the run could meet the same change again.
At step 0 there was no remedy at all, because a rollback restores the same expectations.

**Cause.** A stage of only attackers sends the same bytes. The verifier cannot decide between the two, and the operator had no way to.

**Fix.** `stagewise resume --waive-baseline STAGE` appends a `BaselineWaiver` for the next step. Until that step commits, a violation of the stage's baseline rule is an outlier, so a quorum must reproduce it.
The commit then moves the baseline halfway and raises its spread to the jump, which admits the following steps. `status` prints the command, and only if a stage has such a violation.

| Option | Verdict |
|---|---|
| A rollback to the current step | It resets the baselines of all stages, reloads them, and does not help at step 0. If the run commits while the operator confirms, it deletes steps |
| A plain `resume` waives | A script that pauses and resumes would admit a hostile stage |
| A setting | It stays in force until someone remembers to remove it |
| A trusted worker's result overrules the baseline | Safe, but needs a machine for the stage, which for 7B is a GPU. Not built |
| An automatic appeal | Two were [built and broken](honest-change-of-gain.md#a-second-attempt-also-removed) |

**Result.** On separate processes, a hidden size of 256 with 0 and 4 layers, 512 tokens and AdamW at 0.01 had refused step 1 in 19 attempts. After the printed command, all 5 steps committed, and `audit` passed.
That shape [no longer stalls](losses-of-a-dominant-last-stage.md). Most other seeds recovered by themselves, because one microbatch that passes in a refused attempt moves the baseline.

**Cost.** If the stage does consist of attackers, the waiver admits results that the gate, the checksum and the known losses miss, and the baseline follows them. Without the command, no check has changed.
The run still needs its operator, so `looks_like_an_attack` remains expected to fail.

**Tests.** `tests/detection/test_baseline_waiver.py`.
