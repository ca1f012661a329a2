# The held-out samples favored the last sources

Found by a model tester on release 0.6.0.

**Symptom.** With 15 sources of 2% before one of 70%, all 32 held-out samples were of the large one. The ledger had a loss of 1.395 for a true 2.443, and 2.484 in the reverse order.

**Cause.** The training mixture rounds down at each level of a chain. That is harmless in an endless stream, but the held-out loss takes only its first positions.

| Option | Result, by calculation |
|---|---|
| Largest remainders, or Sainte-Laguë | The 15 equal sources all get their first sample together: 14 or 15 of 32, for 9.6. |
| **Evenly spaced points over the cumulative weights** | Chosen. Any group of similar weights is within about one sample of its share. A van der Corput sequence keeps that for each prefix, so `evaluate` extends the ledger's samples. |

**Cost.** The held-out curve of a stored mixture can have a step at the upgrade. A mixture whose held-out sources all date from 0.5.0 or earlier keeps its samples, as the manual promises, and so keeps the bias: seven tests of stored digests failed without that.

**Test.** `follow_the_weights_in_any_order` in `tests/data/test_held_out.py`.
