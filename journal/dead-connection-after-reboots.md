# A mirror rejoined only after 10 s

Found by simulator seed 11089.

A verifier lost power three times in 4 s. The leader reconnected its ledger channel between two of them, and its request
then waited on a dead connection until the periodic keepalive. The health monitor drops all channels after a reboot, but
only if it had a report from that boot.

When `Peers` opens a connection, it sends a keepalive on its other connections to that node, which a rebooted machine
answers with a reset. A timeout on appends was rejected, because a slow disk or link would then never catch up.

Almost any change to the nodes shifts the seed's random choices, so a pass proves little. The fix was therefore also
applied to release 0.4.0, from the simulated time of the last reboot only. The seed then had the same faults, and passed.

Tests: `test_new_connection_reveals_that_the_others_died_in_a_reboot` and `test_seed_11089`.

**Cost.** One keepalive on each other channel for each new connection to a node. It was not measured.
