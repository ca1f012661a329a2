# A replaced leader reported lost state, and advised a restore

**Found by** a model tester. The leader was cut off for 7 s just as `rollback` started. In 3 of 6 runs, the command said that a detector state lacked its intact copies, and advised `stagewise restore`. Nothing was lost, but that restore would have lost steps.
Two testers also got "lacks its intact copies" for a checkpoint that the retention had probably just deleted.

**Cause.** The check retries for 12 s with its own state. A verifier with a longer ledger refuses a blob that a later record has replaced, and the check took every refusal for a loss.

**Fix.** That refusal now says that a later record has replaced the blob, and to repeat the command. It costs nothing. The tester's script then passed four times, three of them with the new message.

**Test.** `test_blob_that_a_later_record_has_replaced_is_not_reported_as_lost`.
