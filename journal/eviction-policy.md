# One eviction policy

Its limits were later replaced by a [probation and a suspension](probation-and-suspension.md).

## Problem

95 tests could evict, each with its own model of an honest worker. One flipped bit made a whole share
wrong, which three of them counted as many independent events: 17 of 20 such workers were evicted in
that step. A mistyped learning rate evicted a whole stage.

## Decision

Only a result that peers refute is a strike, and at most one counts until the worker has been told and
has tested itself. The statistics choose what is dropped and what gets more auditors.

The number of strikes follows from P5 under transient faults. With one fault in 1,000 steps, 480 workers
have 24,000 faults in a run. The chance that `k − 1` more follow within `W` attempts is about
`(W / 1000)^(k−1) / (k−1)!`. For one honest eviction in 100 runs:

| Strikes | Longest window | Attempts to evict a gross attacker |
|--:|--:|--:|
| 3 | 1 | Impossible within the window |
| 4 | 13 | 4 |
| **5** | **56** | **5** |
| 6 | 137 | 6 |

With four, an attacker that cheats in every fifth step is never evicted. Six leaves too little slack under
the target of 8 attempts. The score falls by one in 50 attempts.

An attacker can stay below that rate. It then commits almost nothing, because all its work gets a second
auditor for the rest of the run, and it spends its time in backoff: 4, 32, 256, then 512 attempts.

## One fault, several strikes

The table above assumes that a fault gives one strike. A longer run refuted that: with one fault in 1,000
steps, an honest worker was evicted after 907 faults in all. Its faults lasted for the time of a step, and passed
the self-test. A suspect gets its shadow share at once, in an attempt that is already open, so of 252 such
faults, 116 gave one strike, 49 two and 4 three. Two faults within 50 attempts could therefore evict.

| Option | Faults that evict | Cost |
|---|---|---|
| A strike covers every open attempt, as it once did | 2 + 2 + 1 | About 3 attempts for each eviction, measured earlier |
| A first strike covers two more attempts | 1 + 2 + 2 | 2 attempts, when the slowest already take 18 |
| **Consecutive strikes become one when a correct share ends them** | 1 + 1 + 3 | None for a steady attacker. One that pauses can last for 11 strikes, not 5 |

Only the last was built (`417b70f`). A correct share removes no episode, so five of them still evict. That
separates it from the first rejected design below. [The record of release 0.4.0](attack-results-of-0.4.0.md#runs-without-attackers)
has its measurement.

## Rejected

- **Passes lower the score.** A worker that is honest in shadow shares then cancels its own strikes.
- **Audits in place of shadow shares.** It would delete a mechanism, but a worker that reviews honestly
  and cheats only in its own shares would wait out each backoff, and miss P4's 20 steps. Shadow shares
  stay, with the size of real ones.
- **Dropping a refuted upload's microbatches.** That changes a quarter of all other uploads, and three
  colluders could refuse every attempt. Peers now supply the gradient, and the admitted set stays.
- **Backoff for everyone who earns it.** On an overloaded machine all workers are late. At most a third
  of a stage is held back, which is as many as can be hostile.
