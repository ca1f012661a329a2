# Adding a source repeated the samples of the others

Found by an independent model tester of the operator's tools.

**Symptom.** After a second source was appended, all 160 samples of the first in the next 40 steps had been committed before, although 94% of it was unread.

**Cause.** A source's position was the sample ID times its current share, and its order depended on its index.

**Fix.** The ledger's state keeps each mixture with its first sample ID. A source is identified by its content, continues after the samples that
earlier mixtures took from it, and keeps the order of its first index. A rollback moves later changes back to its cursor.

Storing only each source's position was not enough: a requeued sample has an ID of the earlier mixture, and must keep its tokens.

**Cost.** The `Epoch` record of a revision has 27 bytes for each source. A requeued sample of a removed source is replaced by one from another order, which may repeat
a sample. Changes made before release 0.5.0 are not known.

**Test.** `tests/data/test_periods.py`.

**A lower `validation_fraction`.** An independent model tester of the operator's tools saw 27 of 100 samples repeat after such a revision. It changes the
number of windows, and so the permutation. At first only the manual changed, because keeping the old windows for good would make the setting
ineffective. Now each pass keeps the fraction at which it began. That costs a second split of the source in memory.
`test_lower_validation_fraction_applies_from_the_next_pass` shows it.
