# One failed allocation stopped all traffic of a worker with a rate cap

Found by a model tester on release 0.6.0.

**Symptom.** After one `MemoryError`, a worker with `--download-mbit` never received another byte on any connection, and blamed its verifier.

**Cause.** The shaper delivers from a timer. An exception left it marked as busy, with no timer pending, and all connections share it.

**Fix.** An exception in a delivery aborts that connection, as it does in asyncio's own transports. Its remaining bytes are dropped, because the stream has a gap. This covers both directions, and costs one call for each slice.

**Test.** `failed_delivery` in `tests/transport/test_link.py`. In the tester's script, the worker recovered from five shortages.
