# A quorum for each commit

## Problem

A stage committed with any two live workers, so colluders that were alone in it confirmed each other.
These are the committed microbatches of one of 3 colluders among 9 workers, with a drift of 0.5%
(`tests/testing/test_collusion.py`):

| The 6 honest workers are | Before | After |
|---|--:|--:|
| Offline for 30 s | 1,050 | 0; the stage stalls |
| Offline except one | 44 | 0 |
| Classed as slow | 54 | 0; steps commit |
| Classed as unreliable | 50 | 0; steps commit |

At most a third of a stage is hostile, so more than a third must confirm a step. The open question was
a third of what.

## Members

Only the last option was built. The objections to the others are calculated.

| Option | Why not |
|---|---|
| Connected workers | The quorum falls exactly when the honest workers leave |
| Enrolled workers | Volunteers that left stay enrolled, so every long run stalls |
| Enrolled workers, at most 30, as disputes had it | One in ten of 128 is a quorum of 11 |
| Workers that the last 1,000 commits name | With sessions of 500 steps, 30 live workers are 90 members, and stall for good |
| **Live workers, and absent ones until replaced or for 1,000 commits** | Chosen. Turnover does not change the count, and a stall does not lower it |

The members are part of the detector state, which every commit stores. A move removes a member at once,
and rebalancing leaves each donor its quorum. The price of forgetting: if 7 honest workers of 30 are
absent for 1,000 commits and nobody replaces them, 8 colluders are a quorum.

A number in `verification.min_live_workers` replaces the quorum of a commit, but never that of a dispute.
Otherwise the operator's repair would let two workers evict a third.

## What failed first

- **Every live newcomer was a member.** Five on slow downlinks joined a stage of two, and each step then
  waited for one: 40% longer. A newcomer now joins once it delays no step.
- **Contributors counted toward the quorum.** Three colluders and one honest contributor committed drift,
  although the honest worker need not have audited anything. With full audits, only auditors count now.
- **A majority of the reviewers confirmed a disputed claim**, and colluders can be most of those that
  answer. It needs a quorum now. If too few answer to decide it, every group of the attempt needs a quorum.
  That first applied to any undecided dispute, which would have let one worker multiply the audits by ten.
- **An auditor that the operator evicted after the last round** was only omitted from the commit, and its
  confirmation stayed. One of 100 simulator seeds found that. The ledger now refuses the commit.

## A suspect's audit

It no longer suffices, and neither do fewer auditors than a group requires, unless they are a quorum.
In a stage of two, one strike therefore leaves the other worker's shares unconfirmed for 50 attempts.
[Later](blame-on-unconfirmed-operands.md), a quorum of suspects was allowed to confirm.

## Three attackers among four workers

The stall is right. Nobody can confirm the honest worker, and three equal violations with one dissenter
also describe a diverged model with one liar. The status said that all workers share the anomaly, and now
names the repairs. Both are tested: a second honest worker, or evictions with `min_live_workers = 1`.

Two effects of such a majority remain. It gave the honest worker a strike in the harness. And if it sends
noise as weight gradients, its repetitions pass for rounding errors: the honest worker's steps commit,
and the attackers stayed for 98 attempts.

## Forgeries whose auditors all collude

The guess was that auditing again after any refutation would remove most of them. It does not: in each of the
four cases that were traced, the attempt had no refutation at all.

*Committed* is the sum over 80 harness runs of 5 attempts: 2 × 30 workers, 64 microbatches, one step in flight,
and 8 colluders with `upload_poisoning,size=0.003` or `drift,size=0.005,probability=0.1`. Goodput is that of
`goodput/fastest/rare_rejected_uploads` at 3 stages over 125 steps, for seeds 0, 1 and 2.

| After a refutation | Committed | Goodput |
|---|--:|---|
| Before: a suspect's claims and confirmations are audited again in the next round | 17 | 275 / 280 / 355 |
| **The same, also within the round** (chosen) | 15 | 275 / 267 / 352 |
| And a second auditor for all groups, from two refuted workers on | Not completed | 275 / 267 / 352 |
| The same, from one on | Not completed | 281 / 254 / 341 |
| A quorum for the refuted worker's claims in all open attempts | 15 | 263 / 255 / 333 |
| That, and one more auditor for all groups for each refuted worker (`877458b`) | 14 | 258 / 246 / 325 |

The differences in *Committed* are within the noise. With four steps in flight and other forgeries,
57 runs of the old code committed none.

Only a second routine auditor would square the probability. It lowers a clean run's goodput from
354 / 342 / 414 to 238 / 229 / 296. Without the quorum, that goodput was 354 / 330 / 414.
It [became the default](second-routine-auditor.md) later.

A withheld reply causes no further audit. Auditors are drawn after the claims are fixed, so withholding
cannot hide a forgery from one, and honest timeouts are frequent.
