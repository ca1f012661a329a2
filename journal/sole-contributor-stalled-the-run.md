# A stage's only contributor stalled the run by declining its tasks

Found by an independent model tester of the verification.

**Symptom.** One worker of 27 declined every task, and every attempt was refused as `diverged`. It was its stage's only selected worker:
either its peers had timed out before their verifier restarted, or `scheduling.participation` was 0.1.

**Causes.**

1. A declined task gave a failure only if another worker returned a result. One worker could thus establish a divergence.
2. The peers had to pass shadow shares, and the restart had lost the operands. The stage requested the audit of inputs
   only for microbatches with a result. A contributor that sent task errors could stall the run that way too.

**Fix.** Declined tasks give failures unless all contributors decline and are a quorum, or are all the live workers. Workers that decline
in turn since the last commit still establish a divergence. The stage also requests the audit of inputs that have no result.

**Cost.** If a model diverges while a stage has fewer contributors than its quorum, honest workers get failures, and so a backoff. They get no strike.

**Tests.** `tests/testing/test_sole_contributor.py`.
