# Sealing in path order

## Problem

Only the first flag on a path may be blamed, and a stage's verdicts need its whole cohort. So a
stage cannot judge before it knows what the stages before it flagged.

## Options

| Option | Extra messages | Extra latency | Outcome |
|---|---|---|---|
| All stages judge at once, the coordinator finds the first flag of each path, the stages judge again without the tainted rows | Two coordinator rounds | Two rounds and two seal computations after the flow | Not built. The first pass has tainted rows in its cohort statistics, and removing them can change which rows are flagged, so the rounds have no fixed point. |
| The coordinator visits the 32 seals in order after the flow | 32 rounds | 32 round trips and seal computations | Not built. |
| A `Seal` message follows the last hand-off along the path | 31 messages between neighbours | One seal computation, as long as a seal is shorter than a hop | Chosen. |

The third option also ends each pass, so no stage needs to count microbatches or hear of drops: the
seal lists the untainted ones, and the stage waits for exactly those.

## What went wrong

The first worker failed a whole task when a result was not finite. The gate passes any finite
tensor, so a finite but huge hand-off could overflow on the next honest worker. That worker failed,
the task moved to the next worker, which failed too, and so on through the stage. Found by reading,
when the gate became that loose. Now a worker declines the one microbatch with an empty payload. If
the seal shows the microbatch untainted, declining counts like a late share, so it is no free veto.

## Redone work

A worker that redoes a share repeats the forward pass, and the verifier compares its output with the
one already handed on. The first plan put redone results through the gate and the cohort as well.
That is unnecessary: a result that agrees with a passed one is as good as passed, and one that
disagrees drops the microbatch. The redoer's own tensors still feed the checksum of its upload.

## Shadow shares

The first plan made shadow tasks duplicates inside the running attempt. On `home`, the slowest
worker needs 0.6 s for one hand-off and 14 s for one upload, so its results would arrive after the
seal, and often several steps later, on inputs that may have turned out tainted. A shadow share
therefore uses clean microbatches of a finished attempt, and keeps a reference to the immutable
inspector of the weights that it ran on. The flow has no shadow logic at all.
