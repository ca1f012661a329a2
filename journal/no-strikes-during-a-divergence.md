# An attacker gets no strike while a stage is diverged (not fixed)

**Found by** a model tester, on real processes. A change of the data stalled a stage on the baseline rule. One worker then sent noise, and had no strike after 31 refused attempts. Nothing corrupt was committed, and it was evicted after the waiver.

**Cause.** Every honest worker has sent or reproduced the violation, so all are violators, and violators blame nobody.

**Rejected.** Letting violators outvote a result that is a violation too. Colluders that are most of a stage would then evict an honest worker whose operand a neighbour has corrupted. A late eviction in a stalled run is the smaller harm.

**Test.** `noise_during_a_divergence`, which is expected to fail.
