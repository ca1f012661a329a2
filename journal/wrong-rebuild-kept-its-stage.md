# A verifier that rebuilt wrong weights kept its stage

Suspected by an independent model tester of blobs, and reproduced in the simulator.

**Symptom.** The stage stalled for good, although its backup could load it.

**Cause.** The mismatch was a `RequestError`, which counts as another node's fault. But every blob had passed its hash check, so the replay itself was wrong.

**Fix.** It is a local error, and three of them move the stage.

**Test.** `test_stage_leaves_a_verifier_that_rebuilds_wrong_weights`.

**Cost.** The stage moves only after three loads, which then costs a failover. It was not measured.
