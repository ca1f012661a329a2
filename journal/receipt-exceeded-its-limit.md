# A receipt could exceed its limit

Calculated by an independent model tester of the restore's fixes, and confirmed only by a unit test.

**Symptom.** After 65,536 steps of a restored copy, a receipt had 129 bytes, and a `Hello` allowed 128. Workers could then not have reconnected.

**Cause.** The position had gained a field, and no test compared the largest receipt with the limit.

**Fix.** The limit is 160 bytes. The largest receipt has 137.

**Cost.** None.

**Test.** `tests/storage/test_receipt_size.py`.
