# The rate of TLS handshakes had no limit

Found by reading, during the work on the [limits for workers](worker-exhausts-its-verifier.md).

**Cause.** Only the number of unauthenticated connections was limited, so anyone could keep a node's event loop busy with handshakes.

**Fix.** Each source address has a token bucket, and a connection beyond it is closed before its handshake.

**The first fix was worse than the bug.** It had one bucket for the node, and served waiting addresses in turn. An independent model tester
kept a restarted coordinator out with 400 empty connections a second from 3,000 addresses. A trusted node cannot be recognized before its handshake.

**Limit.** Many addresses together can still occupy the event loop, which only a firewall prevents.

**Test.** `test_handshakes_beyond_the_rate_are_refused_only_for_their_source`.

**Cost.** Many volunteers behind one address reconnect more slowly.
