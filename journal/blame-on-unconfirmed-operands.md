# Strikes that rested on a neighbour's corruption

## How it showed

Two independent model testers, of verification and of collusion, found it. Workers of stage 1 sent opposite, large
gradients on equal tokens. Those cancel in the honest uploads of stage 0 and leave rounding errors, which
the audits refuted. Six attackers of 60 got all 14 honest workers of stage 0 struck, and the first one evicted, for
at most 2 strikes each. Once a stage's workers were all suspects, every attempt was refused.

## Causes

1. A dispute gave its strike at once, although the operands had not passed their own audit.
2. A refuted upload went to peer after peer, with the same operands.
3. A refusal, and the first flow after a start, made unaudited microbatches the sources of shadow shares. They also
   entered the baselines. Each shadow share on them was an independent strike.
4. Reviews by suspects confirmed nothing, however many agreed.

## Fix

- A strike or failure names its work items, and waits until **every earlier hand-off of their paths** is confirmed.
  The direct neighbour is not enough: residual connections carry a crafted tensor through honest stages.
- A stage requests those confirmations in its `ReduceReport`. `AuditPaths` has all stages audit what has no verdict
  yet, which is everything at `audit_fraction = 0`, and `Settle` tells them the confirmed prefixes. A refusal runs the
  same two messages. An attempt without a dispute needs neither.
- A wrong hand-off is evaluated again on its confirmed rows alone, so one tainted microbatch does not shield a group.
  A weight gradient is a sum, and needs the whole share.
- A worker whose strike is deferred must pass a shadow share before it gets more admitted work. That is no failure and
  starts no backoff. Without it, attackers early on a path would keep all later ones in admitted work. It is still
  drawn as an auditor, or a neighbour could leave the audits to its allies.
- A failed upload is redone by peers only on confirmed operands. Otherwise the same worker uploads again without
  the unconfirmed microbatches.
- Shadow sources, and the baseline updates of a refused attempt, need a confirmed path. If no path completes, a
  stage tests its workers on the operands that are confirmed up to itself, if need be only forward.
- A quorum that agrees confirms a claim even if all its members are suspects, because it includes an honest one.

## What failed

The first version looped without end with 8 attackers in one stage. Each round decided the same dispute again, and
requested operands that could never be confirmed, because their sender had another result refuted. A pass whose
operands were audited on request is now never requested again.

The second version counted no result of a worker as confirmed once another of its results was refuted. An independent
model tester of the audits then had an ally zero one microbatch. Nearly every later share contained one of the ally's other
microbatches, so 12 noise uploads gave one strike, although a forgery that passed would have been committed. Such results
are now confirmed by a quorum.

Postponed uploads exposed an older mistake, which the simulator found: a route kept each worker that any round had named,
even if its redone upload then failed, so it disagreed with the commit's contributors.

Rejected without building: withdrawing a strike afterwards, which the ledger and the worker's self-test would have
to undo; and giving strikes only in shadow shares, which an intermittent attacker always passes.

## Cost and limits

A strike takes effect in its attempt's reduce phase, and not when its dispute ends. An attempt with a dispute has two
more round trips and one more round, and a refusal three more round trips. Below `audit_fraction = 1`, the hand-offs
of up to 64 microbatches are audited every 20 attempts, and in every attempt while a suspect is connected.

An ally that corrupts a microbatch of a forged share takes the strike in place of the forger, whose upload is then
discarded whatever its audit says. A hand-off whose auditors all colluded counted as confirmed, until that [needed a quorum](colluding-auditors.md).

If more than a third of a stage is hostile, their strikes do not keep them from confirming each other.

## Tests

`tests/testing/test_framing.py`. It does not depend on cancelling gradients: its honest workers are made to differ from
their auditors by 5% on any operand that carries the attacker's marker.
