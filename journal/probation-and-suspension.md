# Attackers outlasted 20 attempts, and device faults evicted honest workers

[A later fix](suspension-protected-attackers.md) replaced several of these limits.

## How it showed

The project's benchmarks had both failures of [the policy of five strikes](eviction-policy.md): 34 attempts on a slow
uplink, and 3 honest evictions in 2,992 device faults. Independent model testers added three escapes. One worker
recognized its shadow shares and answered only those rightly. One delayed them until no peer had their weights. One
failed each challenge late.

## Causes

One score served both sides. Five shares in sequence do not fit into 20 attempts on a slow link, while one fault in 100
steps reaches a score of 4 about once in 1,000 faults. The second strike's backoff of 256 attempts also outlasted the score.

## Fix

No threshold on strikes separates the two, but the honest program can pay for tolerance.

- **A strike covers four attempts**, so one fault gives one strike. That replaces the merging of strikes.
- **The next strike within 50 attempts evicts.** It counts by the attempt of the work, so a delay gains nothing. The
  backoff starts only after this probation, so that it tests admitted work too.
- **A worker may suspend itself instead**, and the honest program does. Only five consecutive strikes, or a score above
  10, then evict it. The consecutive count does not decay.
- A suspect's hand-off violation that is too late for an audit is a strike, as a checksum violation was.
- A slow worker's upload is audited before its challenge. At 0.5 Mbit/s, the answer took 11 of a share's 20 attempts.

## Measurements

On the harness, before the last two entries under *What failed* were fixed. `clean_run.py` gave each of 2 × 30 workers a device
fault once in 100 steps, with 20 microbatches and no other disturbance: 3,234 faults in two seeds evicted nobody. The most
consecutive strikes were 3, and the highest score 2.9.

The table has the most attempts to evict. Its first three rows are four `hard/*` cases with 35 attackers in all, at 3 × 30
workers, 64 microbatches and one seed. The others have one attacker a run, at 3 × 8 workers.

| Condition | Without a suspension | With one |
|---|--:|--:|
| Defaults | 10 | 17, and 2 stayed |
| `audit_fraction = 0` | 8 | 14 |
| 8 steps in flight | 12 | **21** |
| Uplink of 2 Mbit/s | 6 | 16 |
| Downlink of 3 Mbit/s | 17 | **37** |
| Uplink of 0.5 Mbit/s | 19 | Stayed |
| Uplink of 0.25 Mbit/s | **52** | Stayed |

The two that stayed repeat their first result, which is correct and passed their shadow share. On real processes and without
a suspension, `slow_attackers.py` gave 6 attempts at 2 Mbit/s, and 9, **23** and **35** at 0.5 Mbit/s.

## What failed

- **Four consecutive strikes** evicted one of 480 workers in a model with 48,000 faults.
- **Three covered attempts for a consecutive strike** left too little slack: 21 attempts in seed 3 of the simulator's
  `collusion` scenario. It covers two.
- **A share without a verdict counted as passed**, which reset the consecutive count and ended a suspended worker's tests.
  Another independent model tester found that. It passes only once the score has decayed, and if it has no flag.
- **Task errors outlasted the probation, and a forward pass alone ended a suspect's tests.** Both need a passed share.

Rejected without building:

- **A worker that refuses all tasks during its probation.** An attacker that does the same would last 200 attempts, and a
  small stage would stall.
- **Steps that wait for a slow suspect.** Any bound is exceeded by a longer delay, and each attacker could slow the run.
- **Computing each result twice.** A fault that lasts gives two equal results.
- **Sorting shadow shares.** Their operands are old, so a worker that audits can recognize them anyway.

## Cost and limits

A struck honest worker gets no admitted work for at least 50 attempts, where it was 4. A slow worker's shadow share costs
its peers up to four more repetitions.

An attacker can suspend itself too. A steady one is then still evicted within 20 attempts on ordinary links. One that
passes its shadow shares behaves like a faulty device, and stays in backoff. Where a share takes over 10 attempts, by
a slow link or by a delay, even two strikes exceed the limit, and evicting for one would evict for one transient fault.
With a suspension, that holds from 4 attempts a share. An upload's prefix that outlasts the peers' weights gets no verdict.

## Tests

`tests/detection/test_eviction_policy.py`, and `test_probation.py` and `test_slow_attackers.py` in `tests/testing/`.
