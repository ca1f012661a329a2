# A fair baseline from the published method

**Problem.** The comparison with SENTINEL is worthless if the baseline is a straw man. We have its
description and no code, so `benchmarks/published_method.py` is an approximation.

**First version.** The averages and the fences learnt only from passed tensors, and checks began at
step 20. On 4 stages of 30 honest workers it evicted 97, 79 and 48 workers at fences of 3, 6 and 12
interquartile ranges, and at 3 and 6 it committed no step in 600 attempts: early training drifts
out of the fences, nothing passes, and so nothing is learnt. That says little about the method,
which asks for about 1,000 attack-free steps.

**Second version.** The fences learn from all measured tensors, and nothing is checked for the first
200 steps. Honest workers evicted out of 480 in the next 100 steps (at most 300 attempts), `small`
shape, no disturbances:

| Fence | Seed 0 | Seed 1 |
|--:|--:|--:|
| 4 | 103 | 98 |
| 5 | 34 | 99 |
| 6 | 3 | 30 |
| 8 | 0 | 0 |

**Decision.** Fence 8, the narrowest of these that evicts no honest worker. A sweep on 4 stages had
suggested 6. The published method adapts its fences toward a flag rate under 1%; with a fixed
count of five strikes, a narrower fence finds more attackers and evicts honest workers.
