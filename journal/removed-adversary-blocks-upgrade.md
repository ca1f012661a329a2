# A local run of 0.3.0 with a removed adversary did not resume

Found by an independent model tester of the upgrade. Release 0.4.0 removed `shrink`, `radial` and `null_space`, and a stored plan that named one ended
its worker at every start. Such a worker now runs `scale` from the same step. Making it honest was rejected, because the summary would count an
attacker that was never evicted. The cost is that the experiment continues with another attack.

**Test.** `tests/launcher/test_stored_attacks.py`.
