# A trial of a backup acted on the original run

Found by an independent model tester of the operator's tools.

**Symptom.** `local` on a restored copy wrote its ledger to the deployment's etcd. The deployment adopted it, and deleted its
own weights. And `rollback` on a copy that had never started deleted all 68 steps of the original.

**Cause.** `restore` copied `[cluster]` and the credentials, so nothing distinguished the copy.

**Fix.** A new directory gets other loopback ports, no etcd, and a random copy ID. That ID is part of its etcd keys and of its
Weights & Biases run, so a run file that names the same etcd again is harmless too.

A new run secret would separate the two completely. It was rejected because the ledger names the run ID, and the keys of
local workers derive from the secret, so a restored local run could not use its own workers. Port 0 as a placeholder
failed the validation of addresses.

**Cost.** None.

**Test.** `test_trial_shares_no_address_or_external_name_with_the_original` in `tests/deployment/test_restored_history.py`.
