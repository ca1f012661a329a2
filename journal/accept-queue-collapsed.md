# A busy verifier accepted three sockets a second

Found by a model tester on release 0.6.0.

**Symptom.** After an outage of 20 s, up to 72 of 128 workers stayed locked out, and the accept queue grew to 2,000.

**Cause.** The listener accepted one socket in each iteration of the event loop, and those of a busy verifier take 100 ms or more. Each waiting worker dials again every 2 s, so the queue soon held only abandoned connections.

**Fix.** An iteration accepts up to 128 sockets. The limits on handshakes for each source, and on anonymous connections, apply as before.

**The redials.** The redial exists for an outage of the network, in which TCP's own backoff would delay the worker's return. A backoff on it would break the promise of a return within 5 s,
and the simulator would not show that, because its dials retransmit every 0.5 s. But the two cases differ on the wire: the kernel of a busy verifier completes the TCP handshake at once.
So the race moved from the worker's `Joiner` into `connect_socket`, and ends with that handshake. A busy verifier gets one socket for each join timeout, which doubles up to 30 s, and so at most one in 20 s instead of one in 2 s.
Trusted nodes dial through the same function, so they too reconnect within 2 s of a partition's end.

With 80 workers, of which 48 were stopped for 20 s, all were live 10 s after the outage, and the accept queue was empty. The full 128 did not fit the memory at hand.
On several machines, 1,744 of 1,844 workers were back within 5 s of a partition of 60 s, and the others later.

**Cost.** If the network changes between the TCP handshake and the end of the TLS handshake, or a proxy accepts connections during an outage, the worker waits for that dial's timeout of up to 20 s.

**Still open.** `status` reports workers that are locked out only once a stage has half of the median stage's.

**Tests.** `few_iterations` in `tests/transport/test_tls.py`, `redials_of_a_silent_verifier` in `tests/worker/test_joining.py`, and `tests/transport/test_client_sockets.py`.
