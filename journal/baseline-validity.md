# When a baseline no longer holds

## Problem

A rule that compares a whole cohort with the baseline must hold when all workers agree. So when it is
wrong, it is wrong for every honest worker, and again in each repetition of the refused attempt. The
long runs have 30 workers a stage and never showed this. A lone last-stage worker with a loss spike
every 43 steps was evicted at step 215, and [random configurations](honest-stress.md) found more.

## The loss after a spike

The loss fences rejected a cohort's center if the *inputs* showed no change. At step 215 the stage's own
weights had changed: the loss was 1.57 times the expected and its correlation −0.2, exactly as for an
attacker. No feature of the result separates the two, but the verifier has the weights. The table gives
the median change of 1,024 sampled weights from their running average, over their median magnitude.

| Run | Median step | Largest of 11 sampled early steps | Spike |
|---|--:|--:|--:|
| Hidden 16, 2 stages | 0.004 | 0.29 | 0.46 at the eviction |
| Hidden 32, 2 stages | 0.004 | 0.14 | |
| Hidden 64, 8 stages | 0.037 | 0.13 | |
| Hidden 256, 2 stages | 0.041 | 0.10 | |

The loss fences now ignore their baseline above 0.25, and the hand-off fences above 1. The slope rule
held through every spike, so its limit is only for weights that were replaced wholesale.

## The other cases

| Case | Cause | Fix |
|---|---|---|
| Memorized data | A loss of 0.05 nats grew sixfold in one step | No loss rule below 0.8 nats |
| bfloat16 losses of a nearly constant sample | They are truly equal, and the gate called that malformed | The gate needs seven distinct labels |
| A stage's update collapses | Inputs of e^14 after divergence, or constant samples. "The result equals its input" was a violation | It is an outlier that reviewers can confirm, and a volatile update size lowers the expectation. Attackers that fill a stage and skip it now reach the checksum, which rejects them |
| A baseline from constant samples | Their slope was 0.34 with a standard error of 0.32 and no spread. The next step's slope of 0.99 was a violation | The baseline's standard error above 0.2 counts as spread |
| Two-symbol data in mixed precision | The rounding errors of two distinct tokens do not average out, and a rank test evicted the bfloat16 worker | The rank tolerances grow when the tokens span fewer than two directions |
| A lone worker's shares dropped for 100 attempts | Nobody reviewed losses that correlated at 0.5 instead of 0.9 | Only for similar inputs and a score below 4. A limit of 20 attempts was tried, and let a false loss commit in simulator seed 6339 |

## A lone worker

After these, 1 of 54 lone-worker runs still flagged the first step of new data.

| Option | Verdict |
|---|---|
| Evict, as before | Rejected: permanent, and the stage stalls anyway |
| Replace the refused attempt's samples | Rejected: most causes are the weights or the whole source |
| Pass the losses after 25 refusals | Built, and the run continued. Rejected: a lone attacker's losses would be committed unchecked |
| **The repeated flags count once, and the stage stalls until a reviewer joins** | Built |

A lone worker that forges only its losses, or skips the stage, is therefore not evicted until a second
worker contradicts it. Nothing that it sends is committed meanwhile.

## What these changes broke

Each relaxation for honest workers opened something for an attacker. The simulator and the random
configurations found four, and the attack matrix one.

| Found by | Fault | Fix |
|---|---|---|
| Seed 4412 | After a short warm-up, ordinary steps move narrow weights by 0.3, so no loss rule applied and a false loss committed | The limit is 0.5 while the logits are nearly uniform |
| Seed 6339 | At step 0 the only active worker was hostile. Its peers waited for a shadow share, which needs a clean microbatch, so nobody reviewed it. 0.2.0 had this too | A share that is dropped unreviewed puts its worker into backoff, which selects all workers again |
| Seed 8214 | Two workers contradicted each other. The attacker's inputs were unlike the baseline's, so its losses were not implausible, and passed after 10 drops | The best share of the cohort also shows what is plausible |
| `attacked/134339` | A lone worker's stale gradients were true in each repetition of a refused attempt. Those passes cleared the 14 points of the attempt before | Passes do not lower the score in a step with a violation |
| The matrix | Drift of 1 to 10% took up to 67 attempts, where 0.5% took 10. Its uploads failed the checksum, so it stayed on shadow shares, which get no second opinions, and the error was no longer gross enough to evict | Two failed shadow shares return a worker to admitted work: at most 10 attempts on that seed. After one, it took 9, but each return costs a round of uploads |

Removing the allowance for a large spread did not fix seed 8214.

## A lone attacker at the first stage

A review found that such a worker committed two steps of noise, and one in 0.2.0. Its own median was the
cohort's center, and the checksum accepted the uploads. The table gives how far a lone worker's median
slope moved from the baseline, in slope units.

| Stage | Honest: the largest in 36 short random runs | Gross attacks at steps 3, 10 and 40 |
|---|--:|--:|
| First | 0.33 | 1.28 to 2.16 |
| Last | 0.79 | 0.84 to 1.9 |

The first stage now has a limit of 0.9 for cohorts of one or two workers, and 501 further random runs
evicted nobody. The last stage has no margin for one, and still relies on the checksum.

## Workers without tasks

The same sweep found attackers that lasted 21 and 24 attempts: with 30 workers and 4 microbatches they
rarely drew a task, and active workers got no shadow shares. Selecting at most one worker for each
microbatch would need a rotation, and would not help an active worker with a tenth of the median share.
An active worker now gets a shadow share after five attempts without a task.
