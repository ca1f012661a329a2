# Adversaries: what they are for and what they found

**Problem.** A detector that is tested only on zeros and noise looks perfect. We needed attackers
that read its source, and that run unchanged in a cluster and in the harness.

**Decision.** An adversary is a set of hooks, applied by a subclass of the executor, so no product
code knows of attacks. Hooks on results were not enough: a worker that alters its output breaks the
checksum, while one that computes honestly on wrong operands does not. So there are also hooks on
weights, inputs, labels and output gradients. An attack counts from the first value that differs
from the honest one, not from `start_step`; otherwise an intermittent attacker's idle steps would
count against the detector.

For framing, the harness tells the attacker which microbatches are its victim's. A real attacker
would have to infer that from timing or rounding, so this is stronger than reality.

## What they found (16 × 30 workers, hidden 32, 48 attackers, 100 attempts)

| Attack | First full matrix (`426a799`, one seed) | Last (`1e791ba`, three seeds) |
|---|---|---|
| Skipping the stage | up to 18 attempts, 2,039 hand-offs committed | 2 attempts, none |
| `gx + λx`, which passes the checksum | 0 of 48 evicted | 144 of 144 |
| Noise in the checksum's null space | 0 of 48 | 3 of 144 |
| Zero-mean drift on input gradients | 0 of 48 | 0 of 144 |
| Label backdoor | 0 of 3 | 0 of 9 |
| 0.5% drift on activations | 45 of 48; stage 0 remains | 136 of 144; stage 0 remains |

- Attacks found no false eviction in these matrices. Clean runs did: with a change of data every 70
  steps, 1 of 24 runs evicted 3 honest workers for a gradient that was "too small", because hand-off
  rounding is correlated within a large share. Many short runs with frequent disturbances found that
  in three minutes; the long runs beside them, at hidden size 16, did not.
- Long runs found something else. From about step 1,000, the last stage flagged up to 5% of honest
  losses, with duplicated samples dropped most, and one worker's score reached 0.91 of the
  threshold. After losses were judged by share, the peak over 2,000 steps was 0.37.
- Wrong guess: that any backdoor would work without verification. Three last-stage workers that
  relabel a common trigger are outvoted by the honest ones, and reach a probability of only 0.13.
  A trigger token that never occurs in the data has no opposition and reaches 99%.
- The rank tests read at most 8 results of a worker, so `late_rows_drift` corrupts only the others.
  That slowed the median eviction of 2% drift from 4 attempts to 16.

## Not done

- A step of 16 × 30 workers took 0.25 to 0.7 s on 8 cores, and there was no time for 10,000 of them
  on a finished detector. The 10,000-step runs have 4 stages. There is no 50,000-step run.
- A doubled input gradient at the last stage is marginal. In the 4-stage test it was never committed
  on `1e791ba`, and one share was on `63f1d77`; reverting the fences' changes in between made no
  difference. At 16 stages none was committed in 9 runs. That assertion is an expected failure.
