# Commands on a copy of a local run acted on the original

Found by an independent model tester of operations, for a restored directory. `cp -r` had the same flaw.

The copy has the original's addresses and credentials, so `export` on it wrote the original's weights, and `rollback` deleted
the original's steps.

A command on the directory of a local run dials only while a node holds its lock in that directory's `nodes/`. Probing the
launcher's own lock was rejected, because a probe at the wrong moment would make a starting launcher fail. A node retries its
lock for 3 s instead.

An independent model tester of the tools then showed that a plain copy still wrote to the original's etcd keys, from which the original adopted the
copy's rollback. A launch stores the directory's path, and draws a copy ID if that has changed. The first fix derived the ID from the path, so a run that was
moved to a deleted copy's path adopted that copy's rollback. A moved run therefore refills etcd under
new keys, and starts a new run in Weights & Biases. A saved copy that replaced its original adopted etcd's later ledger and deleted its own weights, so the
launch stores the directory's inode too.
Deriving every local run's keys from its path was rejected, because the keys are documented.

A later model closed two gaps:

| Gap | Fix | Cost |
|---|---|---|
| Release 0.4.0 stored no path. With a real etcd, the rollback of a copy without one took the original from 2 steps to 0. | Every existing run without a stored path draws an ID. | An upgraded local run refills etcd under new keys, and starts a new run in Weights & Biases. |
| After `rm -r run; cp -r saved run`, ext4 gave the copy the same inode number at the first try. | The launch also stores the ctime of a symbolic link, which no copy can set. With a regular file, a new tester's `chmod -R` detached the run from etcd. | `chown -R` and a copy by hard links count as a move. |

`audit` compared a copy with the original's keys, and `init` let the ID of a former local run change with each move of the operator's directory.
Both use the stored ID.

A copy over the existing directory could leave the symbolic link unchanged, which was [another bug](etcd-ledger-deleted-the-only-weights.md).

Tests: `tests/deployment/test_copied_local_runs.py`, the tests of IDs in `test_outdated_answers.py`, and `test_commands_on_a_copy_of_a_local_run_do_not_reach_the_original`.
