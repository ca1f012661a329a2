# A worker's memory, without a choice of stage

## Problem

A worker that was drawn for an end stage without the memory for it exited. Each [rule that served its claim](stage-too-large-for-a-moved-worker.md)
let attackers gather in the smaller stages: with returns, they exceeded a third of a stage in 209 of 300 runs, against 72.

## Choice

Attackers gain by gathering only because they vote. So the draw ignores memory, and decides only where a worker may vote. One that cannot hold that stage
works at another as a guest. For every quorum, it is then like a worker that has moved and is absent.

In the planner, 4 stages of 30 workers had 6 attackers each, which faked 60 shortages. This is a new script, so its counts are not those above.

| The attackers in the middle stages | Runs of 300 in which their votes exceeded a third of a stage |
|---|--:|
| Declare nothing | 41 |
| Declare both end stages too large | 6 |

Omitting small workers from the draw was not built. It is the rule with returns, without their downloads.

## What failed

- The first test demanded that a claimant keep its vote no more often than its peers. It did in 1,289 of 2,000 seeds, against at most 1,194: a draw that
  fills nothing is repeated, so more peers leave. They stay members, and the claimant's own chance does not rise, which the test now checks.
- The planner's tests passed while real processes gave every guest a vote. The registry rebuilt each move without the new field.

## Cost

An honest guest audits nothing, its shares need one more auditor, and the planner ignores its capacity. If most workers are small, draws for an end stage
can reduce a donor to the voters that it must keep. Before, those workers left the run.

## Guests are limited

Having no vote did not make guests harmless. Deadlines, the selection and the share limit follow from medians over all workers of a stage, and assume a hostile third at most.
With 28 layers in 16 `even` stages, only two stages are the smallest. In the planner, a hostile tenth of 480 workers gathered there as 42 guests, beside 60 voters. With 29 layers, it was 48 of one stage's 75 workers.
The effect on the goodput was not measured.

A stage now takes one guest for three voters, and at least two. Taking the medians over voters alone was rejected on paper: guests on fast links would still get most of the admitted work.
The cost is that an honest worker with little memory can wait for good, also behind guests that are absent.
