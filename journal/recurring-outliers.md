# Outliers that recur

## Problem

Two of seven attack-free runs of 480 workers flagged 0.45% and 0.55% of their microbatches, against a
target of 0.2%, and dropped 5 to 7% of the duplicated samples for good.

The harness reproduces it with only the end stages checked (16 stages, hidden 16, 32 microbatches,
10,000 steps). 4 of 24 seeds exceeded 0.2%, with up to 1,823 flags. Nearly all were one duplicated
sample at stage 0. From about step 6,500 the model has memorized it, and its slope is 4.4 to 5.6
against a typical 1.1. Reviewers confirmed the result every time, but the verifier forgot that at the
next step.

## Options

| Option | Verdict |
|---|---|
| Widen the first stage's slope fence | Rejected: it fixes this sample, and a doubled activation has a slope of only 2.2 |
| Remember the sample's tokens | Rejected: a middle stage never sees them, and similar rare samples do not share them |
| Keep confirmed features across steps, within 2% | Not enough: between two steps the slope of that sample moved by up to 18%, and its error by 0.5 |
| The same within 15% plus 0.3, unreviewed | Rejected: with lying reviewers, one confirmed doubled loss let five other doubled samples pass in a unit test |
| Treat every outlier as provisional | Rejected: an attacker's result would then be dropped in Reduce, which costs a round of uploads, and it would not taint later stages |
| **A similar outlier passes the seal, and a quorum must reproduce it before the commit** | Built |

The tolerance now only decides who is asked, so it can be loose. The quorum also closes an older gap:
three colluding reviewers could get an outlier passed in the attempt after a refusal.

| Seed | 3 | 18 | 17 | 4 | 12 | 21 | 7 | 22 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Flags in 320,000 microbatches, before | 1,823 | 1,283 | 720 | 688 | 519 | 227 | 209 | 84 |
| After | 17 | 24 | 20 | 18 | 11 | 13 | 17 | 9 |

These are the eight worst seeds. Every duplicated sample was then committed. The second row also has the
[changes to the loss rules](baseline-validity.md). This change alone took seed 4 to 20 flags.

## Three violations in one attempt

They evicted at the seal, before a dispute could open, although copies of one sample in a small share
are one event. One attempt's violations now weigh at most 14 of the threshold of 20, and 7 at the end
stages, where reviewers can withdraw them. The slowest eviction of a gross activation went from 3 to 4
attempts. Many are still evicted in the first attempt, by second opinions.

Counting equal inputs once was the alternative. It fails in a middle stage, where two copies of a sample
differ by the rounding of their routes.
