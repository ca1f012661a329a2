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
| With them, 2 | 222 | 184 | 181 | 183 |
| With the uploads' leading components too, 2 | 225 | 179 | 178 | 180 |
| **With both, 1.75** | 219 | | 179 | 185 |
| With both, 1.5 | 210 | | 180 | 182 |

## Decision

No defence restores the capacity of a worker that leaves, so the run must not depend on it for more than a fifth.
A tenth of the workers with `r` times the median share hold `r / (9 + r)` of the work: 31% at 4, 22% at 2.5, and 20% at 2.25.
We first chose 2.5, to spare the clean run, and the test failed again within the hour when the hand-offs became smaller. The arithmetic had said so.
A limit of 2 then failed after the next change of a codec. The arithmetic was wrong too: only about six of ten workers contribute, so the attacker held 29%.
The limit is now 1.75, which leaves 82%, almost wholly through a slower clean run. The margin is small, and one relay a stage cost 1.7 points at a limit of 2.

On `home` in virtual time, seed 0, an attempt takes 40.9 s with 1.75 and 39.7 s with 2, and a step 10.5 and 9.9 s over eight steps. So the promise costs 3 to 6% there.

## After a strike

A model reviewer let the three fastest of 30 workers take one strike each and then behave. Their large shares needed ten auditors in place of four for 10,000 attempts,
and 76% of the goodput remained while audits were the limit. With such a worker's share limited to the median, 82% remain, on the same seed.
