# Workers lowered their memory limits after their selection

Found by an independent model tester of the verification.

**Symptom.** Three of a stage's nine workers declared a limit of one microbatch just after each attempt began, and a large one
in between. Attempts were refused for lack of memory, and the goodput fell from 28.5 to 9.9.

**Cause.** The selection relies on the declared limits, and discounts only those of a tenth of the workers. Lowering one cost nothing.

**Fix.** If a microbatch has no room, each active worker whose limit is below that at its selection gets a failure.
On real processes, the tester's run then had no refusal. Three of its 30 steps lacked microbatches, and its goodput was 28.3 against the control's 31.5.

Two alternatives were rejected without a trial. Discounting a third of the limits would select slow or unreliable workers in small stages.
Ignoring a lowered limit would send honest workers more than their memory holds.

**Cost.** An honest worker gets that failure too, if its memory shrinks during an attempt and its selected peers have no spare room.

**Test.** `test_worker_that_lowers_its_limit_gets_a_failure_only_if_a_microbatch_has_no_room`.
