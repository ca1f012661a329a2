# Stall causes showed addresses and a password

Found by an independent model tester of the connectors.

**Symptom.** When etcd stopped, its URL with the password appeared in `/api/status` and in every volunteer's terminal. A stopped
verifier's address appeared in the same way.

**Cause.** A cause quotes the errors of sockets, files and other nodes, and one text went to the operator, the dashboard and the workers.

**Fix.** `coordinator/public_text.py` filters the two places at which causes leave the trusted nodes. It hides URLs, IP addresses, `host:port`,
absolute paths and the hosts of the run file. The operator's `status` keeps them, because the repair needs them.

Rewording each message was rejected: libraries put addresses into their errors, and the next message would leak again. A pattern for any
dotted name would also hide `verification.min_live_workers`.

**Cost.** The `stall` events of the event log are filtered too.

**Test.** `tests/coordinator/test_public_text.py`.
