# The history checker did not see what a verifier summed

**Found by** a model reviewer, by reading the checker.

**How it showed.** It did not. An upload counted as transferred if any assembly of the sent parts had its digest, with honest parts in place of attackers'.
A verifier that summed a forged part would have passed every run of real processes with the default compression, where no single process can match the weights.

**Cause.** The history held only the workers' messages. Since auditors send parts of uploads, these no longer determine which bytes a verifier keeps.

**Fix.** `testing/history/sums.py` observes each `Prepare`. It hashes the accepted payloads, decodes each one whole, sums them in float64, and measures the
distance to the gradient that the optimizer gets. The checker requires, for each stage of each commit:

- an honest contributor's claim with the same digest, microbatches, codec and seed for each payload, and an auditor's equal digest;
- each committed microbatch exactly once;
- a distance of at most 1e-6 of the sum of the uploads' norms.

The assembly of parts is deleted, and histories no longer store their bytes. The observer shares the decoders with the verifier, but not the kernel that sums.
A payload that is wrong while a batch is summed, and right at `Prepare`, shows only if it changes the sum by over 1e-6.

**Cost.** None in a run. A recorded verifier decodes each upload a second time.

**Tests.** `tests/promises/test_planted_sums.py` changes one bit after a transfer in parts, and omits one upload from the sum, in real processes.
`tests/promises/test_history_checker.py` alters each field of the event.
