# Wrong link estimates starved or disconnected honest workers

An independent model tester of honest runs found the first two. The third is from [attacks on goodput](attacks-on-goodput.md).

| Symptom | Cause | Fix |
|---|---|---|
| After 2 s of congestion, an uplink of 30 Mbit/s stayed at 7, and got no admitted work | Frames of 96 KB took precedence for ever, and requests are sized from the estimate | Sixteen faster frames replace them. A link sample whose whole round trip is faster than the estimate discards all samples |
| A slow downlink was disconnected in every attempt after it had reconnected | It had the weights, so no download corrected the initial 1 Gbit/s | Such a connection starts with a downlink sample |
| A downlink fell from 309 to 9 KB/s | A small delta's time was mostly its wait behind other replies | A download that was queued, or took little more than a round trip, gives only a lower bound. An excluded worker gets a new sample after each shadow share |

**Rejected.** Raising the uplink after three fast frames, as three slow ones lower it: a busy verifier reads several frames at once,
and the estimate would be too high. Treating every download that is short at the best rate as a lower bound never notices a slower link.

**Cost.** A reconnection takes one more round trip, and a download of 32 to 256 KiB.

**Tests.** `tests/protocol/test_framing.py`, `tests/verifier/test_worker_sessions.py` and `tests/verifier/test_deadlines.py`.
