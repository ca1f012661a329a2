# What a command may call the last committed step

`export` took the longest confirmed ledger among the verifiers that answered. With one old disk
answering, it exported an old step with exit status 0. A power loss can do the same by one record,
because a mirror syncs its entries but not their confirmation.

## Options

| Option | Outcome |
|---|---|
| Ask only the leader | Not built. A stopped run, or one without its coordinator, could not be exported. |
| The election's rule, `Quorum.is_certain` | Not used. It accepts any reply from all mirrors, such as one old disk and two empty ones, or a sole verifier with an old disk. An election also has the coordinator's log; a command may not. |
| A majority, and its longest confirmed length | Not built. It misses the last record after a power loss. |
| Sync the confirmation on every mirror | Not built. It adds a round trip and an fsync before each report. |
| Count the guaranteed holders, and decide the unconfirmed tail | Chosen. |

The copies suffice if they include current mirrors that intersect every majority, or two holders of
any reported record, of which one may be old. An entry of the tail counts if a later entry of its
epoch follows it, or a majority stores it. It is left out if the copies without it suffice by
themselves, where a coordinator's log without the confirmation counts as such a copy. Otherwise the
command fails.

The first version let that log decide alone. `tests/deployment/test_quorum_read.py`, which tries every
subset of replies with one failed disk, refuted it for 2 to 5 verifiers: the log can be old by exactly
one record.

A majority takes precedence over the coordinator's log. In the other order, an export through the
verifiers of a killed run could give one more step than a later export from its files.

Running verifiers take precedence over files. Files that were copied into the operator's directory
for an export would otherwise pass for current for the rest of the run. Later finds added
[machines](copies-on-one-machine.md) and [further checks](old-state-passed-for-current.md) to these rules, and showed that
[a bare majority does not decide an entry](reported-tail-was-lost.md).

## One ledger for each run

After the loss of all disks, new copies of the bundles looked exactly like a first start. Only the
operator's directory and the workers survive, so only they can tell the two apart.

| Option | Outcome |
|---|---|
| `invite` deletes the `new-run` marker from the operator's bundle | Not built. It breaks a run whose invitations precede the copying of its bundles. |
| Any command that reaches the started run deletes that marker | Built first, because it changed no documented step. A bundle that was archived before the start kept its marker and created an empty ledger, which new workers joined. `init` also had to guess from the invitations whether a stopped run had started. |
| A flag of the coordinator, as etcd has | Not built. It would stay in a service unit, and act again after the loss. |
| The first `invite` or `status` creates the ledger | Not built. An archive of the operator's directory would have the same gap, through a command that only seems to read. |
| `stagewise start`, which consumes a marker in the operator's directory | Chosen. No bundle holds the permission. Existing start scripts need the command, and both `status` and the coordinator's log name it. |
| A worker says that it is enrolled, and a ledger without its key refuses it | Kept, for an operator who runs `start` on an archive of their own directory. |

A restored ledger admits such workers, because it knowingly lacks later enrolments.
