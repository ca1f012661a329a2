# `evict` did not ask for a repetition

Suspected by an independent model tester of the ledger.

**Symptom.** If the leader ended just after an eviction, the command printed that the worker is evicted, and then only a connection error.
The ban was not in the operator's directory, so a restore after the loss of all nodes could forget it.

**Cause.** The command asks the leader for the worker's key in a second request. Only one of that request's failures had the advice.

**Fix.** Each of them exits with the advice to repeat the command. The two steps are still not atomic.

**Cost.** None.

**Test.** `tests/deployment/test_interrupted_eviction.py`.

A model tester then pressed Ctrl-C just after "Worker N is evicted.", and a restore readmitted the worker. That line now follows the stored ban, so it confirms both.
