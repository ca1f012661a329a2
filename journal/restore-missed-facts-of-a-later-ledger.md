# A restore missed the end of the run and a pin, although a later ledger had them

Found by a model tester of the operator's tools, on separate processes.

| Symptom | Cause | Fix |
|---|---|---|
| After a trial's backup was restored into the deployment, an ended run resumed, and a later pin was gone. | The latest ledger was selected by its epoch, and a trial's epoch is a Unix time. No ledger of the deployment outranked the backup, and a backup of another copy also disabled the inference from the next phase. | A ledger of the destination's copy outranks one of any other. The original infers its end whichever backup it gets. Later changes of the verifiers come from the same ledger. |
| A pin beyond the backup's `training.step_count` was dropped silently, although the restored run had the higher count. | The rule for pins used the backup's count. The higher one arrives later, from the leader's run file. | The records of a restore may pin any step to come. A lower count could already leave such a pin. |

**Cost.** None.

**Test.** `test_later_ledger_gives_its_end_and_a_pin_beyond_the_last_step`.
