# `home` under real TCP

The link emulation shapes the plaintext of a connection. It has no packets, no congestion control and
no TLS records. The question was how much that hides.

## How to give 480 workers their own links

| Option | Result |
|---|---|
| A machine for each worker, capped by the network | Tried earlier with 14 workers. The caps were symmetric and the packets had 60 KB, which is 120 ms at 4 Mbit/s. Uploads took 2.5 s against 1.1 s emulated. The runs below, with 1,500-byte packets, show no such difference. |
| A network namespace for each worker, with `netem` | The machines' kernel has no `netem`. |
| **A namespace with a `tbf` queue in each direction, and the network's delay for each machine** | Chosen: `benchmarks/goodput/kernel_links.py`. The rates are exactly the drawn ones. Workers are assigned to machines by their drawn round trip. |

What still differs from a home link:

- An idle token bucket passes one packet at once. That is 3 ms on a 4 Mbit/s uplink, in favour of the run.
- No packet is lost. The kernel's 200 ms retransmission timeout would stand for 2 s.
- The scale model has a bandwidth-delay product of one or two packets, so slow start costs nothing.
  [Real size](#one-hand-off-at-real-size) has about 380.

## A fault that the emulation hid

Four stages of 30 workers on six machines, seed 0, without delays or attackers. One run of 12 steps for
each row, and the last seven are measured.

| Links | Median step | Flow | Reduce | Goodput over all steps |
|---|--:|--:|--:|--:|
| Emulated, two runs | 1.90, 1.91 s | 0.90 s | 0.88 s | 134 |
| Real, BBR | 2.10 s | 1.14 s | 0.74 s | 94 |
| Real, CUBIC | 2.03 s | 1.05 s | 0.82 s | 80 |
| Real, BBR, without coalescing of writes | 2.10 s | 1.07 s | 0.89 s | 83 |
| Real, CUBIC, without coalescing | 2.08 s | 1.30 s | 0.72 s | 114 |
| **Real, BBR, after the fix** | 1.98 s | 1.01 s | 0.86 s | 109 |

Neither the congestion control nor the coalescing was the cause, and Nagle's algorithm was already off.
A dump of the verifiers' estimates found it: 16 of the 120 workers, with uplinks of 0.16 to 1.1 Mbit/s,
were estimated at 1.7 to 1,000 Mbit/s.

TLS releases a record of up to 16 KiB only when it is complete. A 5 KB result therefore takes zero
seconds from its first byte to its last, at any rate. A few such samples outvoted the 32 KiB link sample.
The worker was selected, was late with its upload, and so never gave a long sample either. The emulation
delivers the first 64 bytes of a frame separately, so its short samples are correct.

| Fix | Result |
|---|---|
| Send each frame's header as its own record | Not built. It adds a system call and a packet to every message. |
| Ignore every sample of zero seconds | Not built. A busy receiver shortens some samples and lengthens others, and the estimate needs both. |
| A link sample of over 96 KiB, which already had precedence | Not built. It takes 3 s on a slow link. |
| **Samples of at least one record take precedence over shorter ones** | Chosen. |

After the fix, no estimate was off by more than a factor of 2.1. The workers that had uploaded were
estimated about 5% below their cap, which is the packet headers. Those with only the link sample have the
large errors, so the first four steps are still slow. A worker that is too slow for a shadow upload now
repeats the link sample.

Left as it is: the rule that [notices a slower link](scheduler.md#links-that-change) from three short
frames cannot fire on a real link if results are under 16 KiB. Results of the 7B run have over 1 MB.

## The full profile

At `7c7b285`, a step took 2.68 s on real links and 2.61 s emulated, for a goodput of 86 against 98.
The workers' four round
trips measured 3.5, 7.1, 10.6 and 14.0 ms, for drawn ones of 2 to 15 ms. Only seed 0 ran. Its median step
is within 3% of the emulation's. Its lower goodput and longer p99, from ten measured steps, were not
investigated.

## One hand-off at real size

A plain TCP connection sent 1.4 MB and waited for one byte, behind 50 Mbit/s and a round trip of 89 ms.
The emulation would take 0.313 s. Each figure is the median of seven transfers after the first.

| Sender | After 50 ms idle | After 1 s idle |
|---|--:|--:|
| BBR | 0.35 s | 0.36 s |
| CUBIC | 0.36 s | 0.46 s |
| CUBIC, `net.ipv4.tcp_slow_start_after_idle=0` | | 0.35 s |

The first transfer of a connection took 0.75 to 0.85 s. CUBIC reduces its window while it is idle, and a
worker with a small share is idle before most of its results. The scale model cannot show this cost, and
the projection to 7B does not include it.
