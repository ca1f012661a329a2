# The limit on one worker's share

## Problem

After [paced requests](paced-requests.md), one attacker of ten on a stage's fastest uplink left 76% of the goodput by delay. P9 promises 80%.

The new scheduler was no worse under the attack. It used the attacker's link better in the clean run, which is the reference.

| Microbatches a second, one seed in virtual time | Clean | Attacker absent | Delay | Withheld uploads |
|---|--:|--:|--:|--:|
| Earlier scheduler, `MAX_SHARE_RATIO` 4 | 168 | 148 | 140 | 146 |
| Paced requests, 4 | 211 | 163 | 161 | 173 |
| Paced requests, 2.5 | 202 | 163 | 169 | 166 |
| Paced requests, 2.25 | 192 | 165 | 165 | 166 |
| With `int6` hand-offs, 2.5 | 227 | 182 | 178 | 185 |
| With them, 2.25 | 226 | 181 | 181 | 184 |
| **With them, 2** | 222 | 184 | 181 | 183 |

## Decision

No defence restores the capacity of a worker that leaves, so the run must not depend on it for more than a fifth.
A tenth of the workers with `r` times the median share hold `r / (9 + r)` of the work: 31% at 4, 22% at 2.5, and 20% at 2.25.
We first chose 2.5, to spare the clean run, and the test failed again within the hour when the hand-offs became smaller. The arithmetic had said so.
The limit is now 2, or 18%. It leaves 82%, mostly through a clean run that is 2% slower. The attacker's absence alone leaves 83%.
