# A suspension protected attackers

**Found by** the project's own expected failures, and by an independent model review: the built-in attackers did not
[suspend themselves](probation-and-suspension.md), so the tests of P4 measured a policy that no real attacker would choose.
With a suspension as their default, about 30 tests failed.

## Causes

- One passed shadow share reset the count and ended all tests for 50 attempts. That spared a worker that recognizes shadow
  shares, a false reviewer, a forger in every third step, and a worker that repeats its first, correct result.
- Each retest needed newer weights, so a slow downlink waited for deltas, and a slow uplink outlasted the weights.
- The first strike covered four attempts.

## Fix

- **Strikes for admitted shares have their own count**, which only a passed admitted share resets. Until then, for up to
  50 attempts, the worker keeps getting admitted work. A late pass removes the strikes before it.
- **Five attempts of retests precede a suspension.** A strike in them continues a *series*, although a share has passed. Six evict,
  or five of which four are consecutive. Shadow shares continue for ten attempts.
- **The first two retests wait for the time of a step**, so that a transient fault can end.
- **Open attempts can give separate strikes**, if a share began 1.25 steps after the last reply of the wrong one. The
  gap is measured in seconds, because attempts can open at once. A strike covers at least two attempts.
- **A suspect is retested on the weights that it has**, which its peers [keep](strike-without-an-audit.md). The size of a shadow
  share follows the downlink too.
- **The score's limit is 12.** With the shorter cover, 10 evicted a worker in the model of 48,000 faults.

## What failed

- A shadow share after each strike for admitted work: 22 and 23 attempts with four steps in flight. Only the first strike needs one.
- Six strikes for every series: a repeated upload took 11 attempts where a test allows 10.
- Retests without a wait: 8 of 76 detected faults gave two strikes. With it, none of 40 did.
- A wait of the mean interval between attempts: two stalls made it 14 attempts long in the simulator. It is at most two flows.
- Admitted work alone after a second admitted strike, even if shadow shares had been wrong too: 21 and 23 attempts in the simulator.
  Such a worker returns to shadow shares, which are faster.
- Every strike counted in a series. An independent model tester of this fix showed on real processes that three faults of three steps,
  or two of five, then evicted an honest worker. Consecutive strikes count once.
- Shadow shares ended with the retest. In seed 108 of the simulator, a crash lost the second strike, and no further test followed.
- One task error ended the tests of admitted work, as the same tester showed. In the first ten attempts it only lengthens the backoff.
- An accepted upload cleared the strikes before the worker's dropped microbatches were audited. That waits for the attempt's end.

Rejected without building: an honest program that repeats each retest locally, so that two strikes could evict everyone.
Any path that the repetition misses, such as an encoder, would evict an honest worker for two faults.

## Cost

A worker with a strike takes part in a few more steps, and an attacker can spoil up to five of its shares in a row. Its backoff is
multiplied by their number. One fault evicts if it lasts nine attempts and passes the self-tests, where it was eleven.

## Measurements

On the harness. Seeds 0 to 4 of this command, the odd ones with `training.max_steps_in_flight=8`, ran 950 to 1,100 steps each:

```
python benchmarks/detection/clean_run.py --no-disturbances --steps 1100 --set model.stage_count=2 --set model.layer_count=2 \
    --set training.microbatch_count=8 --set training.overlap_ramp_steps=0 --set scenario.device_fault_probability=0.01
```

Their 3,112 faults gave 1,339 strikes and no eviction. Of these, 15 were a second consecutive strike, and 2 a third. The highest score was 3.4.
The runs precede the limit on a retest's wait, the return to shadow shares, and the [retest after a pause](late-results-were-not-examined.md).

The attacks have one seed, and also precede the last two entries under *What failed*. The first two rows are cases of
`attack_matrix.py --stages 3 --start-step 10 --set training.microbatch_count=64 --set training.overlap_ramp_steps=0`.
The others are those of `test_slow_attackers.py`. All attackers suspend themselves.

| Condition | Evicted | Most attempts |
|---|--:|--:|
| `hard/mixture`, `hard/restarts_slowest` and `hard/slowest_honest_audits` | 27/27 | 13 |
| The first and the last, with 8 steps in flight | 18/18 | 18 |
| Uplink of 2 Mbit/s, or downlink of 3 Mbit/s | 2/2 | 14 |
| Uplink of 0.5 Mbit/s | 1/1 | **49** |

## What no policy can evict in 20 attempts

A verifier sees only messages and their times. Suppose that `k` transient faults explain all that an attacker sends in 20 attempts.
An honest worker on the same link, with those faults, sends the same messages, so a policy evicts both or neither.

At one fault in 100 steps, a worker has 100 faults in 10,000 steps. If a share is exposed for `e` steps, the next `k - 1` shares fail too with
probability `(e / 100)^(k - 1)`. For P5's 1 in 1,000, that must be below 10⁻⁵. This needs `k ≥ 4` for `e = 1`, and `k ≥ 5` for a share with
a forward pass, a backward pass and an upload in three different steps. These attackers stay below that:

| Attacker | Why |
|---|---|
| It pauses after a strike: it is honest, declines its tasks or disconnects | `k = 1`. P9 forbids that eviction at any fault rate. |
| It attacks in every eighth step | `k ≤ 3` |
| Its shares take over 6 attempts each, by its link or by a delay | `k ≤ 4`. At 0.5 Mbit/s they take 9. It can answer any shorter test rightly. |

The last is evicted by its fifth strike, only later. For the same reason, five strikes that are 10 attempts apart cannot
evict if shares pass in between: four more faults follow within 40 attempts once in 1,300 faults.

**One peer.** Let two workers A and B send different, plausible results. The same messages arise if A is hostile and if B is. Only a third
computation can decide, and verifiers run none. Evicting either would break P7 in the other case, so the stage stalls.

## Open

Later fixes address [slow and admitted shares](retests-did-not-fit-the-deadline.md), and [the absent member](one-missing-reviewer-prevented-strikes.md).

A worker that corrupts only its admitted uploads took 23 attempts with 16 stages, and 27 with 8 steps in flight. Such a share can be open for
7 attempts, and one fault in the device's memory spoils all open shares, so overlapping shares count once. Four strikes would
be faster, but miss P5 by the calculation above. It is not shown that no other policy meets both.

A worker that repeats its first result sends a correct share after each restart. With two restores of the run, in seed 528 of the
simulator's `restore` scenario, it lasted 26 attempts. Three faults of six steps look the same.

While one of a stage's three members is absent, the remaining reviewer cannot outvote even a violation, because it could be the hostile
one. In seed 539 of the simulator, a sender of zero uploads therefore lasted 29 attempts. The other seeds below 600 pass.

## Tests

`tests/detection/test_eviction_policy.py`, `tests/verifier/test_share_times.py`, and `test_probation.py`, `test_slow_attackers.py` and
`test_attack_matrix.py` in `tests/testing/`.
