# One state machine for workers

## Problem

Release 0.5.0 withheld work under 25 conditions, with five eviction rules, five time budgets and 112 constants. Most known issues were in
their gaps. Gross attackers left after a median of 11 attempts, and half of the intermittent ones stayed (35 of 70 evicted).

The cause was one conflict. P4 wants an attacker gone after few strikes, and P9 wants a device with a fault in every 100 steps to stay.
If both produce strikes, the verifier must tell their patterns apart, and an attacker can copy any pattern that is tolerated.

## Options

| Rule | Result |
|---|---|
| A decaying score, with suspensions and retests (0.5.0) | Any attacker that stays below the decay of 1 in 50 attempts stays for good |
| Consecutive strikes, which a pass resets | An attacker alternates. Not built again: 0.5.0 needed three further rules for it |
| Three strikes that no pass erases, with an unchanged worker | By calculation, a fault in every 100 steps evicts after about 300 steps |
| **The same, and the honest worker [computes twice](repeated-computation.md) after a strike** | No fault of 7,200 passed the repetition |

The last option moves the conflict to the worker, which can resolve it: exact arithmetic lets it compare two computations of one result.
A faulty device then reports a task error, which is a failure and never evicts. An attacker that does the same has stopped attacking.

A strike counts only if the worker knew of the previous one when it got the task, and two attempts lie between them.
Otherwise one fault would give a strike in each of 8 open attempts.

## Probes

Shadow shares reused real operands, which had to be confirmed first, and their audits needed peers to keep old weights.
Exact results are equal on any operands, so a probe draws random ones, and a quorum computes its digests at once.

| Tried | Failure |
|---|---|
| No step ever waits for a probe | An attacker that delayed its replies left after 27 attempts. One step now waits, once for each strike |
| The smallest upload codec, to save time | It hid a forgery of one row. Only the digest is sent, so the most precise codec is free |
| Full payloads, and link samples in the same queue | On 0.25 Mbit/s, a verdict took many attempts. Slow uplinks send digests |
| A probe for a slow worker that the quorum needs | On 0.08 Mbit/s, its audits waited behind the probe, and a step took 112 s in place of 56. Such a worker is now exempt. Leaving it out of its own probe's quorum saved only 28 s, and let an attacker with one peer go without a strike |
| Only digests, always | A model tester's slow attacker sent true digests and wrong payloads, and stayed for over 100 attempts after a strike. On probation, payloads now follow |
| A probe during a full download | The worker no longer had the probe's weights, and got a failure |
| The quorum's reviews, unfiltered | They included the tested worker's own wrong audit. That refuted its right answer twice more, so **one flipped bit evicted an honest worker**. A model review found it |

## Deadlines

Five time budgets became two rules: a deadline for each reply, and a sum of delays that drains slowly. The second catches
workers that stay just within each deadline, which took a third of the goodput in 0.5.0. That test now passes.

A device's slowness was first the median of each kind of request. A slow device that batches its requests then looked fast on most, and was late on one.
It is now measured on a probe as a whole.

Idle slow workers sent a whole link sample in every tenth attempt, and an audit behind one took 1.4 s of a step of 0.45 s. We first blamed the
attacker of that test, and then the order of the replies. The whole sample now follows only a short one that was faster than predicted.

At first, any lateness was a failure. By calculation, one pause in each 60 working attempts then gives backoffs of 4, 25, 157 and 512.
We thought that only duplicated tasks could allow a milder rule. But a reply within the task timeout can be late only where the grace is shorter than that timeout,
which is where a peer's repetition is cheap anyway. So one such pause in 48 attempts now costs 4 attempts.
A leaky bucket for all failures would have had as many constants, and would let an attacker fail more often at first.
The test still failed, with work in 148 of 2,000 attempts: two pauses had made the worker's device look slow. A pause is now no sample of speed.

## What no design can do

- **An attacker that stops or goes silent** sends what an honest worker sends after a transient fault or a disconnection. P9 forbids
  evicting the latter, so P4's 20 attempts cannot hold for it. The bound is on damage instead: two strikes in 10,000 attempts, and no admitted work while it is unverified.
- **A fault that repeats its wrong bits** on both back ends sends what an attacker sends.

## Open

- An attacker that delays each probe by 9 s left after 81 attempts of 0.2 s. A longer wait would give each attacker that much of the run's time.
- The violators at a commit ignore taint, so a neighbour can keep honest votes from counting until their next probe or upload. It delays strikes, and gives none.
- A dispute whose attempt closes first stays open, so its claimant needs a quorum until the verifier restarts.

## Late results are audited

The rewrite had dropped [this check](late-results-were-not-examined.md) of release 0.5.0.
An attacker that sent zeros 0.3 s late left after 22 attempts. Peers took over its tasks in its first attempt, and nobody looked at its replies.
Its first probe waited 16 attempts behind those tasks, because paced requests send more of them at once.

The outputs of an abandoned forward task now get an audit like dropped work, and a worker with a recent strike gets its probe even while it is overdue.
Together they give 9 attempts. We did not measure them apart. At 1.5 s the peers no longer have the weights, so that case stays open.
Collecting a quorum's digest at every abandonment would close it, for ten more audits whenever an honest worker is late.

## A quorum of struck workers

Three of four workers began to send zeros in the middle of an attempt, first as auditors. Each got a strike, lost its admitted work, and so never became a violator.
They then agreed on the digest of a probe, and outvoted the honest worker.

| Guess | Result |
|---|---|
| Outvoted auditors count as violators | Still failed |
| The auditors of a probe get no strike | Still failed |
| The supporters of a claim without a violation get no strike | Still failed |
| A quorum in which all have a recent strike blames only such workers, or a violation | Honest strikes in 0 of 24 runs, against 1 of 24 |

The three guesses came before we had printed the votes. The rule is no guarantee: two attackers without a strike are a quorum of four, and only a payload shows zeros.

## The median at 8 steps in flight

One seed's median passed or failed with each unrelated change. Six seeds give 7.5 to 11 before paced requests, with a pooled median of 9,
and 7.5 to 10 after them, pooled 10. So the target of 8 was never met, and the test now pools three seeds and is expected to fail. The count starts at the attempt of the first wrong result.
Its input gradient or upload is sent when five to seven further attempts have opened, and two more strikes take at least three.
A probe in the attempt that has already selected the worker would save one, but would share that attempt's sum on the worker.

After the [pooled uplinks](shared-uploads.md) and the other changes of the scheduler, seeds 0 to 8 have medians from 5.5 to 10.5, a pooled one of 8, and a maximum of 11.
So the test passes, without a margin. We did not find which change gained the two attempts.

## A violator that the quorum needs

With one of three workers absent, only an attacker's own repetition can refute it. An attacker that echoes the forgeries it has already sent
got its strikes because a probe's quorum asked it first. Once its uploads made it a violator, the draw asked it last, after its probe, and it stayed for 22 attempts with one strike.
The test had passed only because no upload of it was inspected in time. A probe now asks such a worker at once if the quorum needs every live one.
An attacker that forges deterministically still gets no strike there.
