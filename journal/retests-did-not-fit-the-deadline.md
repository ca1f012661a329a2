# Five retests did not fit into 20 attempts

**Found by** the project's expected failures, seed 1651 of the simulator, and an independent model tester's worker that sent late zeros.

**Cause.** [An eviction needs five strikes](suspension-protected-attackers.md#what-no-policy-can-evict-in-20-attempts), and each covers
the attempts that opened before its verdict. With eight steps in flight or a slow link, that is up to ten. The earlier argument
took the pace of the attempts as given, but the leader sets it.

## Fix

The limits on strikes are unchanged. Each stage reports the last attempt that may open before the verdict on a retest, so that the
missing strikes still fit at two attempts each. The leader waits, within one budget for the run.

- The 20 attempts start at a worker's first discarded share, because late results can be wrong too.
- The size of a shadow share follows the worker's computation time, not only its link. That of the late zeros took 8 s.
  That [caused a regression](delay-shrank-retests.md).
- A worker that must pass an admitted share is exempt from the rotation of the selected workers.

The wait mostly saves attempts, not seconds. For a worker that corrupts admitted shares, fewer steps are affected. For one that
only has shadow shares, it keeps the promise and the weights for its audit, and costs time.

## Measurements

Attempts to evict one attacker, in one run each. A range is of several seeds and stages.

| Attack | Before | After |
|---|--:|--:|
| Only admitted uploads, 8 steps in flight, 2 stages | 27 | 18 to 20 |
| The same with 6 stages | 29 | 18 |
| The same with 16 stages | | 18 |
| Only admitted input gradients, 6 stages | 22 | 18 |
| Zeros, each task 0.3 s late | 24 | 14 |
| The same with 0.6 s | 45 | 19 |
| Uplink of 0.5 Mbit/s | 49 | 19 |
| Uplink of 0.25 Mbit/s | Over 60 | **26** |
| Real processes: zeros, 0.6 s late | 26 | 19 |
| Real processes: only admitted uploads, 8 steps in flight | 19 | 16 |

**Cost.** With the attacker at 0.5 Mbit/s, 60 attempts took 37.8 s in place of 24.5. At 0.25 Mbit/s they took 53.1 s in place of 25.2,
and no step committed for 7.5 s. The retest of an honest worker on such a link delays steps too.

## What failed

- **An honest program that computes each result twice**, so that two or three strikes could evict. For P5, its check may miss under one fault
  in 10,000 with two strikes, and about one in 20 with three. Of the harness's device faults, a second forward pass found all 60 of noise and jitter,
  and none of 30 that gave zeros. A known-answer test would find those, but no fault that depends on the data. It was not built further.
- **Waiting only for running shares.** A worker that was overdue, or out of the rotation, missed attempts: 22 and 25 on the harness.
  An independent model tester of this fix measured 22 and 24 on real processes, which are 18 now.
- **Charging a wait only until its planned end.** It lasts until the next poll, so an empty budget still slowed each attempt.

## Open

- The budget ends the wait, or one worker could stop the run. The same tester started four attackers 25 steps apart, each with delays of 3 s.
  Three left within 20 attempts, and the fourth remained after 50.
- An attacker without a suspension takes 21 attempts at 0.25 Mbit/s. That case of `extremely_slow_link` used to pass, and is now expected to fail.
- No attempt waits before the first strike, or every paused worker would stop the run. With 1.5 s for each task, that strike comes too late.
- A worker that alters one sample in ten passes many retests. On the harness it took 18 and 19 attempts with 64 microbatches, and over 26 with 16.
- A crash refuses the open attempts and loses their verdicts. Seed 3044 of the simulator took 22 attempts that way, and probably seed 3035 its 23.

## Tests

`test_probation.py` and `test_slow_attackers.py` in `tests/testing/`, `tests/coordinator/test_retest_wait.py`, and
`test_pool.py` and `test_shadow_share_wait.py` in `tests/verifier/`.

## Failed fixes for `extremely_slow_link`

At 0.25 Mbit/s, the first shadow share and its audit take 8.2 s, so the first strike comes in the 20th attempt. The second comes in the same attempt, and
the eviction counts for the next. The cause is therefore that of `late_first_strike`, and small shifts of the trace decide the test. On the harness, in one run each:

| | Unchanged | `PREFIX_FRACTION = 1 / 16` | Attempts wait for any shadow share after 11 attempts |
|---|--:|--:|--:|
| Attempts to evict without a suspension, at 0.3 Mbit/s | 18 | 17 | 13 |
| At 0.25 Mbit/s | 21 | 18 | 14 |
| At 0.2 Mbit/s | 24 | 23 | 14 |
| With a suspension, at 0.25 Mbit/s | 27 | 25 | 29 |
| Seconds for 100 steps with an honest worker at 0.25 Mbit/s | 43 | 43 | 74 |
| Their longest interval between commits | 2.7 | 2.7 | 10.5 |

The smaller prefix only moves the critical rate, and halves the audited part of a slow upload. The wait spends the suspects' budget on honest workers.
Neither evicts the attacker with a suspension in time.
