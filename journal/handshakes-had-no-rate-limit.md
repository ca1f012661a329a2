# The rate of TLS handshakes had no limit

Found by reading, during the work on the [limits for workers](worker-exhausts-its-verifier.md).

**Cause.** Only the number of unauthenticated connections was limited, so anyone could keep a node's event loop busy with handshakes.

**Fix.** A token bucket delays the start of each handshake. Waiting addresses are served in turn. A limit for each address alone was rejected,
because it grows with the number of attackers, and a local run has all its workers on one address.

**Limits.** Clients can delay their first message, and so complete up to 4,096 admitted handshakes together. Many addresses can delay new connections.

**Test.** `test_handshakes_beyond_the_rate_wait_without_blocking_another_source`.
