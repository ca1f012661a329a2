# One worker could block its verifier, or fill its memory

An independent model tester of the volunteer's client found three ways.

| Attack | Effect | Cause |
|---|---|---|
| A `Ready` with 42 million hashes | 3 GiB and a failover for each frame | Every frame could be as large as the largest reply, and the list had no limit |
| 99,000 small requests, then a reconnection | 80% of the goodput | The limit was 100,000 frames in 5 s, for each connection |
| Replies to weight chunks that it had not read | 2 GiB in 15 s | The window counted replies, and a replaced connection kept its queue for 10 s |

**Fix.** The header of a frame is checked before its body is stored. A reply may have twice the requested size plus
16 KiB, and any other frame 8 KiB. A reply whose request is still in the send queue closes the connection, so every
window of requests also bounds the queue. A replaced connection drops its queue at once. Token buckets for other frames, joins and
sessions belong to the worker ID. A refused join waits half a second, which slows a reconnection loop.

Reading the code showed a fourth way. Where memory limits the shares, one worker could declare room for the whole step, and lower its
limit after the selection, which refused the attempt without a penalty. The selection disregards the largest tenth of the limits
(`tests/verifier/test_goodput.py`).

**Rejected.** An exact limit for replies would turn a payload of the wrong size, which gives a strike, into a mere
disconnection. A limit on joins by public key, before the signature is checked, would let anyone use up another worker's.

TLS handshakes precede authentication, and have [their own limit](handshakes-had-no-rate-limit.md).

**Tests.** `tests/transport/test_connection.py`, and `test_reconnection_resets_no_limit` in `tests/verifier/test_worker_sessions.py`.

**Cost.** An honest worker that exceeds a limit is disconnected too, and a refused join takes half a second. It was not measured.
