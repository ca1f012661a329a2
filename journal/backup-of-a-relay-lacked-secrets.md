# A backup from a relay's bundle had no detector secrets

Suspected by a model tester from reading the code, and reproduced on separate processes.

**Symptom.** `backup` succeeded on a relay's bundle, and stored an empty list of secrets. A trial would draw new ones, with which the stored baselines are meaningless.

**Cause.** A relay may read the ledger and the weights, but has no detector secrets.

**Fix.** `backup` refuses such a directory before it copies anything. No cost.

**Test.** `test_backup_refuses_the_bundle_of_a_relay` in `tests/deployment/test_backup_sources.py`.
