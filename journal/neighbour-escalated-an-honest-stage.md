# A hostile neighbour made an honest stage upload in the finest codec

**Found by** a model tester. `framing_gradients` sends large terms that cancel, so that an honest upload at the previous stage violates the checksum. A quorum confirmed that upload, which [escalated](earlier-gradients-were-committed.md) the stage for 20 attempts.

**Cause.** The stage escalated at its own verdict. The next stage refuted the operand in the same round, but nothing withdrew the escalation.

**Fix.** A confirmed violation now waits for the next `Reduce` or the `Abort`, which name the microbatches that other stages have tainted. It escalates only if its share has none.
The violation rejects its share, so the round in which it waits commits nothing.

**Cost.** A list of indices in each further round. A stage of only attackers can avoid one escalation if a colluding neighbour spends a strike on that share.

**Test.** `does_not_escalate_an_honest_stage`. With seeds 0 to 2, each run had a confirmed violation, and none escalated.
