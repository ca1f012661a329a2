# Commands failed if the ledger's state took 5 s to download

Found by an independent model tester of the operator's tools.

With a state of 0.5 MB and 78 kB/s from each verifier, `export`, `revoke`, `contributions` and `invitations` said that no
node had a ledger. Every verifier sent its whole state at once, and one timeout of 5 s covered the transfer.

A command asks each verifier only for its head and its unconfirmed entries, and then downloads one state, from the longest
ledger. Its timeouts limit the time without progress.

Test: `tests/deployment/test_slow_ledger_reads.py`.

**Cost.** One more round trip, for the heads, before the download. It was not measured.
