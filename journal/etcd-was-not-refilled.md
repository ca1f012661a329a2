# An emptied etcd was not refilled

Found by independent model testers of the connectors and of the ledger, with real etcd.

| How it showed | Cause | Fix |
|---|---|---|
| At 5 Mbit/s, a ledger of 1.25 MB was not refilled in 120 s, nor read back. | A request of 1 MiB had 1 s. The timeout doubled, but each round's small first request reset it. | An upload gets time for its size, and a reply may take as long as it progresses. |
| etcd 3.4.16 refused a reply above 4 MiB. | Reads always asked for 128 entries. | A failed read halves its page. |
| A paused run left etcd empty. | Only an append noticed. | An idle leader looks for its last entry every 5 s, and the next election refills etcd. |

Comparing the number of keys was rejected for the idle check: a refill does not close a gap in the middle, so the leader
would step down for ever.

Cost: a record of 1 MiB waits 45 s for a hung member before it tries the next. Test: `tests/storage/test_etcd_faults.py`.
