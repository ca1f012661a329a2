# One refuted worker rejected its peers' shares

An independent model tester of collusion found it. A worker sent slightly wrong activations and withheld its
backward passes, so each of its tasks went to another peer. One worker with a tenth of a stage's work removed 189 to
256 of 256 microbatches.

**Cause.** Any unconfirmed claim rejected the whole share that contained it, even if the claim was another worker's.

**Fix.** A rejection removes only the microbatches that a refuted worker has touched. The peer uploads the rest again.

**Test.** `test_refuted_worker_costs_only_its_own_microbatches` in `tests/testing/test_framing.py`.

**Cost.** The peer sends a second upload. It was not measured.
