# A busy verifier accepted three sockets a second

Found by a model tester on release 0.6.0.

**Symptom.** After an outage of 20 s, up to 72 of 128 workers stayed locked out, and the accept queue grew to 2,000.

**Cause.** The listener accepted one socket in each iteration of the event loop, and those of a busy verifier take 100 ms or more. Each waiting worker dials again every 2 s, so the queue soon held only abandoned connections.

**Fix.** An iteration accepts up to 128 sockets. The limits on handshakes for each source, and on anonymous connections, apply as before.

**Still open.** Workers redial without a backoff, and `status` does not report the workers that are locked out.

**Test.** `few_iterations` in `tests/transport/test_tls.py`.
