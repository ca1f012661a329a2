# A command reported an unconfirmed step, and one old disk lost it

Found by an independent model tester of the ledger.

**Symptom.** With one of three verifiers down, the leader failed while the commit of a step was on the other two, but not in etcd, or not in
its own log. `status` and `export` reported that step as current. One of the two then returned with an old disk, and the step was trained
again, with other hashes. The next `status` presented its stored position, which stalled the run until a `restore`.

**Cause.** The reader took an entry on a quorum of mirrors for final. An election accepts a bare majority with a restarted mirror if etcd or the
coordinators are a witness, but these are only sure to have the entries that a leader confirmed.

**Fix.** `LedgerView._is_final` also requires one of these:

- The leader answers, and has confirmed the entry.
- For each machine, every quorum includes a holder on another machine, or the log of each coordinator has the entry and is on another machine.
- The operator's stored position or a worker's receipt names the entry. The first fix lacked this case, and `test_old_disks_conflicting_disks_and_lost_disks` then waited in vain.
- The run has one verifier, whose disk it cannot lose anyway.

Otherwise the command reports "at least", and stores no position. The entries after an `Epoch` that adds verifiers are now decided by the new quorum.

**Not built.** The leader could write to its log and etcd before it sends an entry to the mirrors. That adds a serial sync to each record,
and an election would also have to adopt the unconfirmed entries of the other coordinators.

**Cost.** If the leader fails during an append that only a bare majority has stored, commands need `--allow-outdated` until a coordinator
leads again. The same holds if such a majority has lost the confirmation in a power loss, the coordinator's disk is old or unreachable, and no `status` has seen the entry.
`test_reported_record_is_never_missing` expected an answer in that state, which is identical to that of this bug, and now expects a refusal.

**Tests.** `tests/deployment/test_unwitnessed_tail.py`.
