# A later stage's refusals prevented the retests of uploads

Found by [simulator seed 6966](late-evictions-in-the-simulator.md).

**Symptom.** A forger of uploads had one strike. Its verifier restarted, the next stage refused every attempt, and it got no further strike.

**Cause.** The operands of shadow shares are only in memory. Without a microbatch that completes its path, the new ones had no output gradients, so shadow shares ended after the forward pass.

**Fix.** For a worker with an open strike, the verifier then draws random output gradients, as it does to test a baseline. No worker has chosen them, so they count as confirmed.
Only the gate inspects the resulting input gradients, because the baseline describes real ones. The checksum and the audits hold for any operands.
On real processes, the forger now left at attempt 22. Before, it remained after 37 refusals.

**Cost.** These shares take an upload and its audit. A device fault in the backward pass is now retested during such a stall, as it is in any other.

**Test.** The two `next_stage_refuses_every_attempt` tests. The second shows that a repaired worker passes.
