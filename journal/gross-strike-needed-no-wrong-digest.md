# The history checker accepted a strike for an attacker's true upload

**Found by** a model reviewer of [changed tests](review-of-changed-tests.md).

**Cause.** A gross upload evicts without a vote, so no peer's digest need contradict it. `check_strikes` therefore accepted that strike after any upload of an active attacker. In 0.5.0, each strike needed a contradicted digest.

**Fix.** An attacker's engine already computes its true results, without its hooks. A history now has their digests (`TrueResultsComputed`), from the simulator and from real processes.
Without a peer's contradiction, the strike needs an upload whose digest, or that of a hand-off of the same attempt, is not among them. The checker takes the sent digests from the wire.

**Cost.** One event for each batch of an attacker. The product is unchanged.

**Tests.** The planted bug `evict_for_true_uploads` evicts an attacker that alters nothing. The earlier checker accepted it in seeds 0 to 2, and this one rejects it in all three.
`strike_for_a_gross_upload` in `tests/promises/test_history_checker.py` has the single cases.
