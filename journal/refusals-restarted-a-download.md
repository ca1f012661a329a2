# Refusals restarted a newcomer's download

Found by a model tester on release 0.6.0, on separate processes.

**Symptom.** While a stage of 310 MB was refused again and again, its newcomer's download restarted at byte 0 every 31 attempts, and never finished. The stage needed that worker to end the dispute.

**Cause.** A large replica is served from a blob whose ID has an expiry in attempts. That expiry stood for "the deltas no longer reach the newest weights", which holds only if attempts commit.

**Fix.** Garbage collection keeps the blob that a hosted stage offers for download. The stage drops it when the deltas no longer reach the newest weights, as before.

**Cost.** A stalled stage keeps one replica on its disk for the whole stall, and no longer writes it again and again.

**Test.** `restart_a_large_download` in `tests/verifier/test_large_transfers.py`.
