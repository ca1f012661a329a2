# A restore ignored the next phase that the operator had named

Found by a model tester, on real processes.

**Symptom.** The last backup preceded the hand-over, which release 0.6.0 or another copy of the operator's directory had made.
`restore --evictions-from second-run` carried over nothing, without a warning. The ended run trained on, with a worker that the next phase had evicted.

**Cause.** Only the earlier phase's files could link two phases, and the bans of an unlinked run were dropped silently.

**Fix.** The later phase's files link them too. `predecessor_id` is only in the operator's credentials, and spans one phase, so the main evidence is the chain of cross-certificates,
which each node has: a later phase has a certificate that the restored run's authority has signed. Credentials alone end no run, because an interrupted `init` has them too.
The phase must also have a ledger, a stored ban, or its inheritance. A named source of any other run stops the restore if it has a further eviction, and gives a warning otherwise.

Applying the bans of every named run was rejected: the restored run would still have forked.

**Cost.** One signature check for each directory of another run with credentials.

**Tests.** `test_named_phase_ends_the_run_and_gives_its_evictions`, `test_unidentified_run_with_an_eviction_stops_the_restore`.
