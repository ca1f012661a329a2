# Checks that had become less strict than in 0.5.0

A model reviewer listed them. Three have their own entries: [sums](unchecked-sums.md), [expected failures](hidden-violations.md) and [the comparison with one process](equivalence-test.md).

| Check | In 0.6.0 | Now | Planted bug that fails it |
|---|---|---|---|
| Gradients against autograd | 2% of a stage's norm | Each parameter, as below | One gain's gradient times 1.005; the head's earlier rounding |
| Old weights | A probe could have those of any earlier commit | Not after their rollback, or after another verifier's commit | An altered history for each |
| A verifier's memory | Passed if the run file's or the latest settings fit | The settings in the records that it has | A takeover that ignores the memory, as before |
| `removal` | Six tries | A repetition needs another fault or a new leader. A confirmed removal must be in the ledger | Four refusals; four false confirmations |
| `relay-loss` | A tenth of all delays | The usual delays, without the outliers of 20 times | |
| Lost strike records | Skipped a seed with another violation | Fails on it | |
| Late probes | Ignored failures in the first 20 steps, and needed 3 probes | A failure needs admitted work; 5 probes | |
| Three forgers of uploads | Any stall passed | Only after two evictions, for too few workers | |

## Gradients against autograd

The errors of 5.6 to 6.7% in long seeds were a real bias of the head's backward product, which [kernel version 2](exact-arithmetic.md) removed before the release.
Other entries still called them unexplained. With the earlier threshold, today's check fails 91 of 336 steps.

The largest relative errors in 4,027 steps of 167 seeds:

| Weight version | Of a stage | Of a parameter |
|---|--:|--:|
| 0 to 3 | 1.1e-4 | 3.7e-4 |
| 4 to 15 | 5.0e-4 | 1.3e-3 |
| 16 to 31 | 5.6e-3 | 1.1e-2 |
| From 32 | 2.7e-2 | 5.7e-2 |

So a correct step could still exceed 2%. In that step, one sample had ten times the others' gradient. Noise of 2⁻¹⁴ on the weights changed the float64 gradient
itself by 4 to 10%, and bfloat16 by 220%. The step is ill-conditioned, and no fixed limit is both strict and right.

| Limit for a parameter above a fixed tolerance | Result |
|---|---|
| 20 times the change under noise on the weights | Failed one of 51 `removal` seeds. A query gradient was 50,000 times smaller than the value gradient. Noise that all tokens share cancels in it, and each token's rounding does not |
| The same under noise on the products' results | Failed 41 of 1,008 steps, at 0.1 to 0.34%, probably the head's remaining bias |
| **Noise on operands and results, above a tolerance of 0.5%** | 4 of those 1,008 steps needed it, each less than 5 times the change |

The first four weight versions have a fixed limit of 0.1%. Every seed passes through them, so a bug that does not need trained weights meets that limit.

## Left as they are

- The executor's tolerance is 1e-3 for each parameter, not 1e-5. Its products have 15-bit operands, and the largest measured error is 7e-4.
- A worker without a strike may get a probe on old weights, also from an earlier epoch: stored probes outlast an election.
- The simulated operator presents a receipt after 30 s if half of the last commit's workers are down, because the election then requires it.
- One honest worker cannot end the stall of three forgers, since no peer confirms it. The test now asserts that stall before it adds a second one.
- Harness workers use the fast back end by default. With a fifth on the reference back end, ten steps took 16.7 instead of 5.9 CPU-seconds. Two harness tests mix both.
- `slowest_uplink` moved from 100 to 1,000 times because 100 now passes, as an ordinary case.
- `relay-loss` has no attackers, whose refusals it could not tell from a relay's. `relays` has them.

## Not explained

`test_summary_and_attackers_persist_across_a_resume` once failed, and its output is lost. It passed 24 runs, four at a time on four loaded cores.
In 16 more runs of its commands, both attackers were evicted after exactly five attempts. It requires the first attacks in steps 0 and 14, so a worker that is late just then would fail it.
