# What ten auditors cost on real processes

The [decision](one-honest-voter.md) rested on one run in virtual time, where a step of `home` grew from 11.75 to 15.19 s, or 29%. That understated it.

`benchmarks.goodput.timeline` ran `home` with four stages of 30 workers, 12 attackers and seed 3, on 32 otherwise idle AMD EPYC cores. At a quarter speed, 1 s stands for 2.5 s of the 7B run.
The runs alternated between `8343a86c` and `7fdf54bd`, which has the ten auditors and the tests for gross results, but not the later changes to votes.

| In the run's own seconds | 0.6.0 | `7fdf54bd` | Ratio of the medians |
|---|--:|--:|--:|
| Mean step, s | 4.17, 4.41, 4.03 | 6.53, 6.32, 6.77 | 1.57 |
| Median attempt, s | 16.6, 16.9, 16.1 | 25.5, 24.1, 25.0 | 1.51 |
| Of that, the forward and backward flow, s | 5.9 | 5.6 | 0.95 |
| The reduction, s | 9.4 | 18.0 | 1.91 |
| A verifier sends, MB a step | 22.2 | 37.4 | 1.69 |
| CPU time, s | 2,039 | 4,430 | 2.17 |
| Most attempts to evict | 7, 8, 8 | 7, 7, 7 | |

No run had a refusal or evicted an honest worker. The added time is all in the reduction, which waits for the audits. I did not find out how much of it is links, emulated devices or this machine's cores.
That is the first place to look for speed: each audit waits for its slowest auditor, and each auditor gets its operands from the verifier.

No GPU was available, so `python -m benchmarks.kernels.gpu` has still not run on the current codecs.
