# Hostile reviewers

## Problem

The built-in adversaries applied their attack to second opinions too. No case had a worker that lies
only as a reviewer, or attackers that cover for each other. The key `reviewer` and the adversary
`false_reviewer` add both. A covering reviewer needs no knowledge of the disputed result: it scales
its bfloat16 repetition by 1,000, and the tolerance then explains anything.

## Findings

All runs use the harness with 4 stages and the shape `small`, seed 0 unless stated. "Before" is the
first version of the vote. "After" limits what a small majority can drop, overrules a reviewer by a
simple majority, and backs off a worker that 9 of 30 workers contradict.

| Attack | Before | After |
|---|---|---|
| One false reviewer in a last stage of 2 workers | 9 of 60 attempts commit | 39 of 60 |
| 8 false reviewers of 30, last stage | 83 repetitions a step | 18 |
| 8 fast false reviewers of 29, last stage | 424 repetitions a step; honest workers commit 269 microbatches in 40 steps | 21; 936 |
| 8 covering attackers with 5% jitter | None evicted in 25 attempts | All within 24 |
| 8 covering attackers with the label backdoor | None evicted in 25 attempts | All within 22 |
| 8 fast covering attackers that double the loss from step 150 | 1 evicted in 25 attempts; 3,880 microbatches committed | All within 8; none committed (4 seeds) |

With stale or constant losses, the last case still committed 143 and 172 microbatches in one seed of
four. Reviewers were drawn by capacity, so fast colluders could supply all three confirmations.
A uniform draw committed none in three seeds, that one included. The draw for a doubted share now
caps each capacity at the median.

A false reviewer is never evicted. With 8 of 24, a full third, 36 of 40 attempts committed, at 170
repetitions a step.

## What did not work as an attack

- Answering honestly as a reviewer: gross losses are evicted within 3 attempts in stages of 2 to 6.
- Repetitions of zeros, extreme values, NaN or random bytes raise no exception in the comparison.
- `null_space,mode=steer` of size 0.15 or 0.3 leaves 4 to 9 of 12 attackers in the run. The validation
  loss was 2.2% higher in one run of 150 steps, but within 0.9% in four runs of 200 steps.
