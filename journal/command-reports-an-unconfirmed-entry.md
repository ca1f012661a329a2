# A command reports an unconfirmed entry that a later command omits (open)

An untried lead of release 0.6.0, which a model tester reproduced on separate processes.

**Symptom.** The leader's disk hung during `evict`, and the leader was killed. Both verifiers had the entry, so `status my-run` showed the eviction as current. Then one verifier returned with an old disk while the other was down,
and `status` on the coordinator's bundle was current without the eviction. `evict` itself never succeeded. The next election needs both verifiers, and adopts the entry. `my-run` has a receipt of it, so only another directory can get the shorter answer.

**Cause.** A command counts an entry that every later leader must adopt (`_is_final`), and no log records that it did. Another command takes the coordinator's log as proof of all that was reported (`_is_unreported`, `_include_holder`).

| Option | Why it was not built |
|---|---|
| The leader syncs an entry before it sends it | It adds a sync to each record. The entry is still unconfirmed in that log, so the second command still omits it. |
| The second command gives no answer if the coordinator's log has such an entry | It needs the first option too. After an ordinary crash in mid-append, `export` and `backup` would then refuse, although every disk is intact. |
| The first command counts only confirmed entries | Verifiers forget the last confirmation in a power loss. With the coordinator's machine gone, no command would have an answer. |

Untried: the first command could make the verifiers sync a confirmation, and the second could require a quorum of them whenever one has restarted.

**Test.** `never_wrote` in `tests/deployment/test_unwitnessed_tail.py`, expected to fail.
