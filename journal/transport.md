# Transport

The `tiny` profile is bound by the cost of a message, `wire` by the cost of a byte, and `home` needs
480 emulated links on one machine. All figures are from `python benchmarks/kernels/transport.py` on a shared
32-core VM with a load average of 5 to 170, so single runs differ by up to 2 ×. CPU time is that of
one process for sending one message and receiving one, TLS included.

## Messages

A connection is an asyncio protocol with a 9-byte header and msgspec bodies. It dispatches from the
read callback, so a message costs no task unless its handler is a coroutine.

| Change | 16 B, 64 in flight | 16 KB, 16 in flight | 4 MiB, 4 in flight |
|---|---|---|---|
| One `transport.write` a frame | 38 to 55 µs | 69 to 80 µs | 20 to 23 ms |
| glibc keeps freed buffers, alone | | | 19 ms |
| Bursts coalesced and writes of 256 KiB, alone | 8.6 µs | 68 µs | 17 ms |
| Both (chosen) | 7.3 µs | 53 µs | 10.5 to 13.5 ms |

- The wrong guess was that uvloop coalesces the writes of one loop iteration. The profile showed
  `write` as the largest cost, once for each frame.
- Flushing every write from `call_soon` was rejected without a measurement: a worker's reply would
  wait behind its next computation. The first frame is sent at once, and only frames that follow
  within 100 µs are gathered.
- For large frames the cost was `mremap`, `munmap` and page faults, in our buffers and in OpenSSL's.
  Neither fix helps much alone. Only trusted nodes change the allocator's thresholds, because 480
  workers would keep the freed memory.
- AES-GCM runs at 2.9 GB/s here, which is 2.9 ms of the 10.5 ms. The rest is the kernel's loopback
  and the copies of the `ssl` module. Receiving straight into a buffer of the declared size would
  save two copies, but lets a header alone allocate that size, and was not built.

2,048 simultaneous handshakes from one process take 7.6 to 12 s.

## Link emulation

Each direction is a delay and a start-time fair queue inside the node's process. A token bucket
with a timer every millisecond would wake 480 processes 1,000 times a second. Here a frame is a
64-byte slice, which marks its start for the receiver's rate estimate, and then one slice for every
100 ms, or every 2 ms if connections share the link.

- uvloop's clock and timers have a resolution of 1 ms. The queue therefore uses `perf_counter` and
  its own timeline, on which a late timer does not lower the rate.
- Waking a process added 0.6 to 0.9 ms to each delay. An integrator that arms timers early cut that
  to 0.3 ms for delays of 2 to 8 ms in one run, the loopback's own latency included. At a load
  average of 150 the excess is still 0.5 to 0.8 ms, and a delay of 1 ms has measured 1.2 to 2.1 ms.
- Rates from 14 KB/s to 50 MB/s are within 2%. The first benchmark showed 0.6 of the rate at
  50 MB/s, because it timed the unshaped return trip of one 50 MB message.
- The receiver's estimate is within 2% up to 250 KB/s and within 12% at 2 MB/s, from 8 KB frames.
  At 50 MB/s a 32 KB frame lasts less than a timer tick, and the estimate is 3 × too high or more.
- The estimate is a trimmed ratio of sums. A busy receiver sees some frames arrive in one read.
  Discarding those would bias the estimate down, and a median of rates would follow them up.
- A test found that a closed connection kept using the uplink for its queued bytes.

## Identity

All keys of the trusted nodes derive from one run secret. A separately stored authority key would
need its own backup, and would protect little, since every verifier needs the secret for tickets and
sketches. The cost is that one compromised trusted node can impersonate the others.

The fuzzer found a certificate that `cryptography` accepts and OpenSSL rejects, which gave a
traceback after the invitation had parsed. The parser now loads it with OpenSSL.
