# Real-size traffic under TCP with packet loss

The link emulation has no packets. `benchmarks/goodput/real_tcp.py` sends one typical contributor's part of a 7B step through the kernel's TCP:
17 microbatches, 38 audited ones, a delta and an upload, on 85 Mbit/s up, 300 down and a round trip of 85 ms.
The kernel had no `netem`, so a process forwards the packets between two TUN devices. That limits the test to one worker, not a whole stage.
The uplink alone needs 8.2 s, and the downlink 5.6 s. The runs shared six cores with other benchmarks.

| Verifier, worker | Loss | Step, s | A hand-off after 1 s idle, s | Estimated Mbit/s up, down |
|---|--:|--:|--:|--:|
| BBR, BBR | 0 | 12.2, 11.5, 11.4 | 0.26 | 81, 148 |
| CUBIC, CUBIC | 0 | 15.1, 11.4, 11.4 | 0.99 | 81, 148 |
| **BBR, BBR** | 0.1% | 12.6, 12.6, 12.1 | 0.35 | 76, 140 |
| The same with the default send buffer of 4 MiB, not 32 | 0.1% | 14.7, 14.7, 14.7 | 0.33 | 77, 115 |
| BBR, CUBIC | 0.01% | 17.5, 30.3, 51.7 | 0.43 | 13, 145 |
| BBR, CUBIC | 0.1% | 113 | 0.87 | 6, 117 |
| CUBIC, CUBIC | 0.1% | 346 | 3.69 | 7, 6 |

**With CUBIC and 0.1% loss, a connection carries 6 to 7 Mbit/s, whatever the link.** The Mathis formula gives 5.3. The window that an idle connection
loses was the expected problem, and is the smaller one.

Every connection on Linux now selects BBR. That needs the kernel's module to be loaded. On other systems, a worker with a lossy path has a slow uplink,
so that it mostly audits. If most workers are such, the step is several times as long. Several connections for each worker, or QUIC, would fix that. The former now [exist](striping.md).

Even without loss, the downlink reached only half of its rate, and the step was 40% above the uplink's time. The cause was not found.
The forwarding process and the receive window are candidates.

A first series showed no difference between BBR and CUBIC: the option was set on a code path that the benchmark did not use, and the machine's default is BBR.
