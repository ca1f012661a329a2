# A download cap that holds over seconds

## Problem

`benchmarks/operations/worker_caps.py` measured 1.35 times the cap over 2 s at 6 Mbit/s, and 1.08 over 10 s. The
worker delayed its reads, but three buffers in front of the reads filled at line rate: the socket's,
the TLS layer's and the link's queue. The excess was about 525 KB.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Result |
|---|---|
| Smaller buffers | 10% of 2 s leaves 0.2 s for all three. The socket's share would limit a connection to the cap only up to a round trip of about 70 ms. |
| Read slowly after an idle period, until the burst is repaid | uvloop reads up to 256 KB at once, which alone is 17% of 2 s at this cap. It also delays each hand-off. |
| **The worker declares its cap in `Join`, and the verifier sets `SO_MAX_PACING_RATE`** | Chosen. It costs no CPU time in Python, and the volunteer's line never sees a burst. |

The worker still limits its reads, so the long-term rate does not depend on the verifier. The code
that shrank the receive buffer is gone.

## Measurements

The highest download rate over 2 s, divided by the cap, on a busy machine:

| Path | 6 Mbit/s | 2 Mbit/s |
|---|---|---|
| Loopback, before | 1.35 | not measured |
| Loopback | 1.09, 1.18 | 1.24 |
| MTU 1500 | 1.03, 1.03 | 1.13, 1.11 |
| MTU 1500 and `tcp_tso_rtt_log=0` | 1.01 | 1.01 |

The remainder at MTU 1500 was 65 KB at 2 Mbit/s. Linux enlarges segmentation-offload bursts to 64 KB
when the round trip is very short, and the sysctl turns that off. The kernel had no `netem`, so a
path with a real delay was not measured.
