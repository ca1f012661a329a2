# Phases with the same workers

## Problem

A longer context or a larger vocabulary needs a new run, and a new run needed new invitations for all volunteers. It also forgot the evictions.

## A record in the run, or a second run

| Option | Result |
|---|---|
| A record that changes the model within one ledger | Not built. Snapshots, checkpoints, rollbacks, sample IDs, exports and the audit all take the model from `Genesis`, and each would need a model for each step. |
| A second run with the same credentials | Not built. It has the same node names and addresses, so a forgotten old verifier would be accepted, and its longer ledger would win the election. |
| A second run whose authority is the [next generation](credentials.md) of the first | Chosen. The two runs' nodes refuse each other, and workers accept both. The ticket key stays, so unused invitations do. |

## Why the first run ends

A copy of the bans at `init` would miss every eviction until the old nodes stop. A copy at `start` is impossible, because the new nodes then have the old addresses.
So `init` appends a `Succession` record, after which the ledger refuses every record that changes a worker, and only then reads the state. It does so last, after every check
of the settings and the data, so that a mistake ends nothing. The cost is that nothing trains while the new bundles and weights are copied.

Three further ways back for an evicted worker are closed:

- The bans are inside `Genesis`. As later records, a coordinator's lost disk could leave a valid ledger with only the first. One record limits a phase to about 10,000 enrolments.
- The credentials name the predecessor, so `start` refuses a directory that lacks its workers.
- A second phase from the same run would lack the evictions of the first. It is refused, and `--workers-from` takes the weights from one run and the workers from another.

## Wrong guesses

- That the ledger has everything. A new run counts all enrolled workers as members, so a stage with 30 live workers of 90 that ever joined would have needed 31. The member lists are in the detector states, which `init` therefore downloads.
- That strikes can be copied. They are attempt numbers, so in a run that counts from 0 they would have lasted for the length of the earlier run, and blocked the next strike until then. They are shifted.
- That a worker needs a new engine only for another model. Its engine also holds attempt numbers, so `Admission` names the run.

## New tokens

Each new row is the mean of the existing rows, in the embedding and in the head. A new logit is then the mean logit, and by Jensen's inequality its probability is at most the mean probability.
Zeros or random rows give no such bound, because the logits of a trained model can all be far below zero. No other initialization was measured.
