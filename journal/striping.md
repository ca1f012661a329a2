# A worker without BBR on a lossy link

**The bug.** The [benchmark under real TCP](real-tcp.md) found it: at 0.1% loss, a worker with CUBIC needed 113 s for the traffic of one 7B step.
Three new runs of `765fa8ae` took 145, 116 and 143 s. The target is 18 s, with no option.

**The cause and the limit.** A loss-based connection carries 1.22 × MSS / √p bytes in each round trip: 56 KB at 0.1%, or 5.3 Mbit/s at 85 ms.
An uplink of 85 Mbit/s thus takes 16 connections, and then 8.2 s. The step also downloads about 1,700 Mbit. With Linux's default send buffer of 4 MiB,
the verifier's BBR reaches 90 to 110 Mbit/s under loss, so **the downlink sets a limit of about 16 s**, and 13 s with a buffer of 32 MiB.

All figures come from two cores of a machine with a load average of 20 to 100, which also forwarded the packets. The worker ran Linux's CUBIC,
which a route locks. Windows and macOS were not available.

## Options

| Option | Mbit/s at 0.1% | Receiver's CPU, s/GB | Verdict |
|---|--:|--:|---|
| One TLS connection | 3 to 14 | 1.3 when saturated | |
| QUIC with `qh3` 2.1 | 7.8 | 101 | No choice of congestion control |
| QUIC with `aioquic` 1.12, Reno | 3.5 | 257 | Has only Reno and CUBIC |
| The same with a fixed window of 1.3 MB, as an ideal rate-based control | 81 | 62 | 160 CPU seconds for the 2.6 GB that a stage uploads in a step |
| `aiopquic` | | | Not measured: it needs Python 3.12 |
| **Up to 16 further TLS connections** | 75 to 85 | 13 to 20 for one worker; 3.0 when saturated | Chosen |

## The design

It is in `transport/striping/`, below `Connection`'s interface. The scheduler and the simulator do not know of it.

1. Twice a second, a listener reads the kernel's count of out-of-order packets for each busy, authenticated worker. After four checks with loss within 24 MB,
   it sends a token and the rate that it measures. A worker with BBR ignores that.
2. The worker opens *stripes*, which present the token, and cuts its frames into numbered segments of 32 KB. The first takes the primary connection, which orders it after the earlier frames.
3. The receiver acknowledges each segment, and passes them in order to the primary's own checks. Each segment takes the stripe with the fewest bytes in flight.
4. All stripes share one window of 1.5 bandwidth-delay products, and are paced at 1.25 times the delivery rate. Their number follows that rate.
5. The segments of a closed or stalled stripe are repeated. If the stripes gain less than half, if all stall, or after 120 s without loss, the primary takes the outstanding segments, and plain frames follow.

A hostile worker can make a node hold 4 MiB and 16 sockets for each session or relay channel. A short segment must complete a frame, and a segment may arrive three times on average,
so the limits of frames also bound the segments. Stripes are reset when their primary closes.

Not built: dealing segments in turn, which needs no acknowledgements but runs at the slowest stripe's rate; and reading each system's own congestion window, which could not be tested.

## Results

Seconds for a step of `benchmarks.goodput.real_tcp`. Each cell lists consecutive steps, and the first includes the detection. The old code did not alternate with the new.

| Link | CUBIC with stripes | For comparison |
|---|---|---|
| 0.1% loss | 32.7, 16.6, 16.5; 17.3, 16.0, 16.2 | BBR: 15.5 to 17.7 in five runs. One connection: 116 to 145 |
| The same with a send buffer of 32 MiB | 16.8, 13.8, 14.3 | BBR: 13.8, 13.9, 13.8 |
| A router queue of 10 ms, not 100 | 22.3, 19.0, 18.6; 0.45% overflow | BBR: 16.6, 16.8, 16.4; 3.2% overflow |
| No loss (`e5549822`) | 14.6, 13.6, 13.5; no stripe is open at the end | Without offers: 14.2, 13.2, 13.6 |
| 0.01% loss (`e5549822`) | 23.1, 16.5, 13.8 | One connection: 14.4, 24.4 |
| An upload cap of 30 Mbit/s (`e5549822`) | 38.7, 30.3, at a measured 32 Mbit/s | |
| 1% loss, before the last change of the count | 95, on 8 stripes | |
| No loss, beside a household's endless upload (before pacing) | 29.4, 17.0; the household keeps 52 Mbit/s | BBR: 20.3, 16.2; it keeps 42 |
| The same with a queue of 10 ms | 25.0, 21.2; it keeps 9 Mbit/s | BBR: 15.0, 14.6; it keeps 5 |

- At 0.1% loss, the router's queue was under 5 to 15 ms for 90% of the time, against 18 to 50 ms with BBR.
- A hand-off of 1 MB after an idle second takes 0.4 to 0.6 s, against 0.7 to 1.9 s on one connection and 0.35 s with BBR. Frames keep their order, so a short one waits behind long ones as before.
- Loopback and `tiny` get no offers. They pay a comparison for each frame, and a scan of the connections twice a second. That was not timed.

`benchmarks.goodput.lossy_run` runs the unchanged commands: a coordinator, two verifiers, and two workers behind the lossy link, with 7 MB of uplink traffic a step.

| Version | Stripes | No offers | BBR | Stripes with a relay |
|---|--:|--:|--:|--:|
| `83406f89`, load average 27 to 30 | 1.51 s | 7.02 s | 1.45 s | 1.65 s |
| `243f128e`, load average 35 to 89 | 2.16, 2.58, 2.29 s | 6.28, 8.34 s | 1.54 s | |

**The later version is slower here than the first**, although BBR is not. Pacing, the timing of frames and the scheduler's size of parts changed in between.
Without pacing, `243f128e` took 1.96 s in one run. This was found last, and is open.

`benchmarks.goodput.stripe_cost` saturates a verifier's transport with 128 workers on loopback:

| | Event loop, s/GB | Process, s/GB | Added MB | Sockets | Threads |
|---|--:|--:|--:|--:|--:|
| Plain | 0.32 | 1.3 | 151 | 128 | 129 |
| Striped | 2.7 | 3.0 | 244 | 2,144 | 129 |

## What each change gained, and wrong guesses

| Attempt | Result |
|---|---|
| Stripes with a shared window, no pacing | 116 to 145 s became 15.5 to 17.5 s. Behind a queue of 10 ms: 28 to 31 s, with 2.9% overflow. |
| Pacing | That case takes 19 s, with 0.5% overflow. With a deep queue, no gain showed, and a cost of up to 1 s is not excluded. See also the deployment above. |
| An offer after any loss | CUBIC fills the queue of a good link too, and kept 16 stripes there. Such loss comes about once in 50 to 100 MB, hence the threshold. |
| Judging the gain by the highest sample | It was 118 Mbit/s on a link of 85. The 90th percentile was 95. |
| Forgetting the outstanding segments at a stop | A restart overran the receiver's buffer, which closed the session. |
| Counting every paced segment as a sample | After short frames, a modelled transfer took 2.4 s instead of 0.9. |
| A window from the shortest round trip alone | At 1% loss a segment needs two round trips, and the rate fell from 32 to 9 Mbit/s. Each stripe now has at least 48 KB. |
| Timing a frame from its first segment | The modelled uplink seemed 22% faster than it is, since that segment can be late. |
| 24 stripes | 16.1 to 16.4 s against 15.5: no gain. |
| `SO_RCVLOWAT` for 4 ms after a read without a whole record | 20,000 wake-ups instead of 30,000, and the same CPU time. Dropped. |
| Blaming pacing and load for steps of 17 to 30 s | The benchmark gave the scheduler no round trip, which had begun to bound the size of parts. BBR then took 17 to 22 s too. The cap, 0.01% and 1% rows predate that repair. |

## What stands in the way

- **The downlink.** In the runs with stripes, a later step took about 1,700 Mbit divided by the verifier's rate. Only root can raise the send buffer.
- **A verifier without BBR** still sends 6 Mbit/s to each lossy worker, which was the case of 346 s. Stripes in that direction would cost its event loop a projected 17 s a step.
  The service unit now loads the module. `test_verifier_without_bbr_sends_faster_than_one_lossy_connection` shows the rest.
- **The first slow step.** Frames that were written before the offer stay on the primary. One trace had 12 MB there, for 14 s.
- **The event loop** handles each segment in Python. 30 striped workers of a 7B stage would cost it a projected 7 s a step.
- **The uplink's estimate** ends at 44 to 65 Mbit/s, against 66 to 89 with BBR, probably because a retransmission on any stripe delays a frame. Such a worker gets less work.
- A saturated link with frequent overflow tries stripes for a few seconds, at intervals that double from a minute to an hour.

## Tests

`tests/transport/test_striping.py`. `test_packet_loss_without_bbr_adds_at_most_a_third_to_a_transfer` replaces the harness's expected failure, whose sockets bypass the transport.
It has the same rates for a connection and the link, at their real size, and allows 4/3 of the lossless time instead of twice.
