# Idle workers noticed their verifier's reboot only after 10 s

**Found by** seeds 1317, 1693, 1927, 2222 and 3057 of the simulator. After a quick reboot of a verifier, an attacker or its peer was missing for
8 s, so the attacker lasted up to 32 attempts.

**Cause.** After 2 s of silence, a worker asked who owned its stage. The owner was the same, so it kept the dead connection until its periodic keepalive.

**Fix.** It also sends a keepalive, which a rebooted machine answers with a reset. The cost is one empty frame for each such query.

**Test.** `tests/worker/test_silent_verifier.py`. Any change shifts the seeds' traces, so their passing proves little.
