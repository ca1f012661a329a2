# The payload test of a probation accepted any upload

**Found by** a model tester, on separate processes.

**Symptom.** A slow worker sent true digests, and zeros with their own digest whenever bytes were requested. It passed six payload tests, and stayed.

**Cause.** The test requested its upload with another codec and a new seed, so no quorum's digest applied. It compared the bytes only with the worker's own digest.

**Fix.** While a due worker needs that test, a probe has a second microbatch, whose digests a quorum computes with the smallest codec. Both parts go through one vote.

**Cost.** A quorum audits one more microbatch in such attempts.

**Test.** `test_p4_probes_after_a_strike_check_the_payloads_of_a_slow_worker[consistent_digest]`.
