# One flipped bit in an operand evicted an honest worker

**Found by** a model, while it fixed [flipped bits in results](flipped-bit-in-a-gross-result.md). In one engine, 5 of 750 flipped bits of a hand-off gave a result that the verifier's test finds gross. Half of those bits were drawn from the payload's first 64 bytes.
On separate processes, a hook flipped the bit that makes a queued input not finite, and that worker was evicted in the same attempt (one run).

**Cause.** The worker repeats a gross result on the reference back end, but from the same stored operands. So the repetition confirms it. An input stays in memory until the upload.

**Fix.** `Forward` and `Backward` have a digest of each microbatch's operands. The worker compares it after each pass and each upload, and reports a task error if it differs. The same run then has one failed task, and no strike.

The worker could have hashed the operands on arrival, but that leaves out their time in the receive buffer. It could have reported their digest, but an attacker would then report a wrong one to escape its eviction.

**Cost.** 32 bytes for each microbatch of a task. By count, the worker hashes five more hand-offs for each own microbatch, and none for an audit.
The verifier already hashed both operands for the ledger, and now keeps those digests. So it does that work before the task, and not at the end of the flow.

**Tests.** `operand_that_changes_in_the_queue` and `stored_input_has_changed`.
