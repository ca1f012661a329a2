# A second routine auditor

## Problem

A forgery was committed if its one auditor colluded: 15 times in the [80 short harness runs](commit-quorum.md) that found
it. A second auditor had been rejected for its cost.

## Fix

Every audited claim, of a share, a held-out sample or a path, needs two auditors without a recent strike. There is no
setting, so upgraded runs get it too. In a stage of up to five workers, at most one is hostile, and one auditor is a quorum
with the claimant. A shadow share is never committed, and keeps one auditor.

The calculated probability that a forgery passes, among 30 workers:

| Colluders | One auditor | Two, drawn uniformly | Two, with the [largest weights](steered-audit-draw.md) |
|--:|--:|--:|--:|
| 3 | 3% to 12% | 0.25% | 0.5% |
| 8 | 10% to 41% | 5% | 10% |

## Cost

The volunteers' computation is at least tripled, and was doubled. In the harness, which counts only links, a clean run of
3 × 30 workers and 256 microbatches fell from a goodput of 468 and 476 to 395 and 377, over 20 steps on two seeds. That
includes the limit on an auditor's weight.

## What remains

Two colluders could still be drawn, so there are [four auditors](colluding-auditors.md) since.

## Test

`test_forgery_is_not_committed_if_the_draw_selects_only_colluders`.
