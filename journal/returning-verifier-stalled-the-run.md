# A returning verifier stalled the run a second time

**Found** in the fault runs on many machines. At full shape, a verifier that was frozen for 80 s cost 4.4 step times. When it woke, its stage moved back and cost 3.5 more.

**Cause.** `place_stages` gave each stage to its default owner once that had been healthy for three timeouts, and each second copy to the owner's successor.
Any `Assignment` empties the pipeline, so even a returning backup cost a stall.

**Fix.** The planner makes two plans, with and without returns, and takes the returning one only if it has fewer shortages, spreads the owners more evenly over verifiers or machines,
or a substitute's disk is full. The returned verifier is the next standby. A replacement now prefers an idle verifier to a loaded default owner, since stages can be permuted.

| Option | Result |
|---|---|
| Never return | Two stages would share one verifier for good beside an idle one, and full substitutes could not hand stages back. |
| Also balance the second copies | With two stages on three verifiers, every return would be a move again. |
| Return without a stall, by loading the stage ahead | Not built. It would gain only in runs without a standby. |

**Cost.** An added verifier no longer takes over a second copy by itself. A default holder keeps its old checkpoints of a stage that does not return.
Without a standby, the return still costs its stall once, which buys back half of a verifier.

**Tests.** `test_returned_verifier_becomes_the_standby`, `test_restarted_verifier_does_not_interrupt_the_steps`, and the fault `restart` of `benchmarks.goodput.virtual.slow_verifier`.
