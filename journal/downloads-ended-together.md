# After an outage, all downloads of the weights ended together

A model tester found it [with 128 workers a stage](stalls-at-scale.md).

**Symptom.** After all workers had restarted without weights, the run stalled for 445 s. A step needed 39 of 115 workers, but none had the weights for over five minutes.

**Cause.** All downloads had equal parts of the verifier's link.

**Fix.** Every download gets its first eighth at once. The oldest 40%, and at least eight, then continue freely.
A later one waits while it and the older ones together keep 90% of their highest mean rate, and at most until it would have ended at the rate of its first eighth.
The verifier thus needs no setting for its link, a slow or silent downloader leaves its bandwidth to the next ones, and a later arrival cannot make an earlier one wait. The wait does not count in a worker's measured downlink.

## Real processes

`home` with 2 × 20 workers, 4 layers, 8 microbatches, one step in flight and verifiers' links of 12 Mbit/s, on three overloaded cores. One run of each version, in seconds.

| | Before | Now |
|---|--:|--:|
| From killing all workers to the next commit, two outages | 131, 139 | 85, 93 |
| To the fifth commit, first outage | 181 | 158 |
| From the launch to the first commit | 149 | 138 |

The start gains little, because it waits for more than a quorum. [With 128 workers a stage](final-checks-of-0.7.0.md#128-workers-a-stage), the next attempt opened sooner, but committed no sooner.

## Options

The real feed over a fluid model of a fair link, in virtual time, with one seed. Downlinks are lognormal around 300 Mbit/s, and round trips take 20 to 150 ms.
Each cell has the seconds until a quorum of honest workers has the weights, and until all have.

| Downloads | Verifier's link | Before | 8 never wait | 40% never wait (chosen) |
|---|---|--:|--:|--:|
| 115 × 1.6 MB, like the tester's | 4 Mbit/s | 362; 362 | 166; 362 | 181; 362 |
| 115 × 52 MB | 1 Gbit/s | 48; 48 | 22; 51 | 23; 48 |
| The same, and the oldest third stops halfway | 1 Gbit/s | 40; 40 | 40; 47 | 29; 43 |
| The same, and the oldest third takes 20 kB/s | 1 Gbit/s | 33; 33 | 37; 40 | 20; 35 |
| 115 × 52 MB | 10 Gbit/s | 4.9; 7.0 | 5.3; 12.5 | 3.7; 8.2 |
| 115 × 52 MB | Unlimited | 2.4; 7.0 | 2.6; 8.8 | 2.8; 7.8 |
| The same, and the oldest third takes 20 kB/s | Unlimited | 2.7; 7.0 | 4.1; 13.5 | 3.8; 9.9 |
| 115 × 52 MB, equal downlinks | Unlimited | 2.1; 3.9 | 2.4; 6.4 | 2.6; 5.6 |
| 115 × 1.6 MB | Unlimited | 0.1; 0.3 | 0.5; 1.0 | 0.3; 0.6 |
| 30 × 105 MB | 1 Gbit/s | 25; 25 | 15; 26 | 12; 26 |
| 30 × 105 MB | 10 Gbit/s | 4.3; 7.8 | 4.8; 11.1 | 4.8; 10.6 |

We first expected eight free downloads to suffice. They cannot fill a fast link, and eight hostile ones took the whole gain.

Rejected by reasoning: a fixed number at once, which silent downloaders would block, and a pace from one measured rate for all, which attackers could lower before a newcomer arrives.

**Cost.** If the verifier's link is no bottleneck and over eight workers download at once, a quorum takes up to a quarter longer, and the last worker up to 45% longer. A download of a few chunks takes about 0.3 s longer.
The first steps after an outage have few workers, and share the link with the remaining downloads. Workers that connect first get the weights first, but a hostile third is no quorum.

**Not changed.** A worker that [reconnects without weights](repeated-downloads.md) still gets them each time. The order limits that only while many others download.

**Tests.** `tests/verifier/test_download_queue.py`.
