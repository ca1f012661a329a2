# Trusted workers

## Problem

The only way to run a stage below its quorum was `min_live_workers`, which trusts whoever happens to be live. A collective knows a few of its members, and not the rest.

## Decisions

Only the chosen rules were built, and their goodput was not measured. One trusted worker repeats all work of its stage, so it sets the run's pace.

| Question | Choice | Rejected, and why |
|---|---|---|
| When trust counts | Only if no list of [voters](voters.md) has a quorum | Always: one stolen key would control a full stage |
| The trusted worker's own results | A peer repeats them, or else the worker itself | Only its own repetition: with a lasting device fault, it would drop its peers' right results and commit its own wrong ones |
| A contradiction | The result is dropped, without a strike | A strike: one faulty device would evict its stage |
| A restore | Ends all trust, and that of older tickets | Carrying revocations over: they may be lost with the ledger, and so may a strike |

The price of the third row is that an attacker can stall such a stage, as it is stalled without trust. The fourth compares the clock of `invite` with that of the restore.
The stage still reports its full quorum to the planner, so that workers move there.
